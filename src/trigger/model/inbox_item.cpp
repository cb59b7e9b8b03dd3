#include "trigger/model/inbox_item.h"

namespace pluck {
namespace {

constexpr size_t most_joined_bytes = 8U << 10;
constexpr size_t message_overhead = 256;

}  // namespace

bool InboxItem::extend(const Message& submit) {
  PLUCK_CHECK(kind == Submit::kind && submit.kind == kind && settings == nullptr);
  if (room() + submit.body.size() > most_joined_bytes) {
    return false;
  }
  bodies.push_back(submit.body);
  bytes += submit.body.size();
  return true;
}

void InboxItem::decode(const Config& config) {
  content = std::monostate{};
  std::vector<Candidate> candidates;
  const auto read = [&](const Bytes& body) {
    return read_candidates(body.view(), *settings, config, candidates);
  };
  if (kind != Submit::kind) {
    dispatch<Excess, Command>({.kind = kind, .body = bodies.front(), .version = version},
                              [this](auto body) { content = std::move(body); });
  } else if (candidates.reserve(bodies.size()); std::ranges::all_of(bodies, read)) {
    content = std::move(candidates);
  }
  is_decoded.store(true, std::memory_order_release);
}

size_t InboxItem::room() const {
  return bytes + message_overhead * bodies.size();
}

}  // namespace pluck
