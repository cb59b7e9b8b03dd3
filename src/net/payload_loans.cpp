#include "net/payload_loans.h"

namespace pluck {

PayloadLoans::~PayloadLoans() {
  for (const auto& [loan, lent] : lent_) {
    lent.arena->retire();
  }
}

bool PayloadLoans::lend(MessageKind kind, const Bytes& body, const Bytes& payload, Send send) {
  const std::shared_ptr<PayloadArena> arena = PayloadArena::current();
  const std::optional<ByteRange> place = arena ? arena->place_of(payload.view()) : std::nullopt;
  if (!place) {
    return false;
  }
  if (std::exchange(offered_, arena->name().token) != arena->name().token) {
    is_mapped_ = false;
    send(OfferArena::kind, encode(OfferArena{.arena = arena->name()}, version_));
  }
  if (!is_mapped_) {
    return false;
  }
  lent_[++last_loan_] = {payload, arena};
  send(LentPayload::kind,
       encode(LentPayload{{}, last_loan_, kind, body, place->begin, place->size()}, version_));
  return true;
}

bool PayloadLoans::receive(const Message& message, Send send,
                           absl::FunctionRef<void(const Message&)> deliver) {
  bool is_sensible = true;
  const auto handle = [&]<class Body>(const Body& body) {
    if constexpr (std::same_as<Body, OfferArena>) {
      others_arena_ = PayloadArena::map(body.arena);
      if (!others_arena_.empty()) {
        send(ArenaMapped::kind, encode(ArenaMapped{.token = body.arena.token}, version_));
      }
    } else if constexpr (std::same_as<Body, ArenaMapped>) {
      is_mapped_ = is_mapped_ || body.token == offered_;
    } else if constexpr (std::same_as<Body, LentPayload>) {
      is_sensible = body.offset < others_arena_.size() && body.size <= others_arena_.size() - body.offset &&
                    body.size <= max_payload_bytes;
      if (is_sensible) {
        deliver({body.message_kind, body.body, borrow(body), version_});
      }
    } else {
      is_sensible = std::ranges::all_of(body.loans, [this](uint64_t loan) { return lent_.erase(loan) == 1; });
    }
  };
  return dispatch<OfferArena, ArenaMapped, LentPayload, ReturnPayloads>(message, handle) && is_sensible;
}

Bytes PayloadLoans::borrow(const LentPayload& lent) const {
  const auto note_unused = [arena = others_arena_, unused = unused_, loan = lent.loan](const void* /*none*/) {
    const std::scoped_lock lock(unused->mutex);
    unused->loans.push_back(loan);
  };
  return {std::shared_ptr<const void>(nullptr, note_unused),
          others_arena_.view().subspan(lent.offset, lent.size)};
}

void PayloadLoans::return_unused(Send send) {
  ReturnPayloads returned;
  {
    const std::scoped_lock lock(unused_->mutex);
    returned.loans.swap(unused_->loans);
  }
  if (!returned.loans.empty()) {
    send(ReturnPayloads::kind, encode(returned, version_));
  }
}

}  // namespace pluck
