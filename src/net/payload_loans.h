// Between two nodes of one host, a payload that lies in the sender's PayloadArena is lent, and not sent.
// Their SocketWorlds see to that, and the machines notice nothing.
//
// The borrower checks the bytes once, and then writes them to its disk from where they lie. So they must not
// change while it has them. The lender keeps each payload until it is returned. If the connection ends first,
// it cannot know when that is, and retires the whole arena.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "format/message.h"
#include "net/payload_arena.h"

namespace pluck {

/// It gets no answer if the arena cannot be mapped, as from another container.
struct OfferArena {
  static constexpr MessageKind kind = 165;

  Since<4> version_4;
  ArenaName arena;
};

struct ArenaMapped {
  static constexpr MessageKind kind = 166;

  Since<4> version_4;
  uint64_t token = 0;
};

/// Stands for a message whose payload is in the arena that was offered last.
struct LentPayload {
  static constexpr MessageKind kind = 167;

  Since<4> version_4;
  uint64_t loan = 0;
  MessageKind message_kind = 0;
  Bytes body;
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct ReturnPayloads {
  static constexpr MessageKind kind = 168;

  Since<4> version_4;
  std::vector<uint64_t> loans;
};

/// One connection's loans, in both directions.
class PayloadLoans {
 public:
  static bool concerns(MessageKind kind) { return kind >= OfferArena::kind && kind <= ReturnPayloads::kind; }

  /// Queues a message without a payload on the connection.
  using Send = absl::FunctionRef<void(MessageKind, Bytes)>;

  explicit PayloadLoans(FormatVersion version) : version_(version) {}
  PayloadLoans(const PayloadLoans&) = delete;
  PayloadLoans& operator=(const PayloadLoans&) = delete;
  ~PayloadLoans();

  /// False if the caller has to send the message itself.
  bool lend(MessageKind kind, const Bytes& body, const Bytes& payload, Send send);
  /// For a message that concerns() it. False if that makes no sense.
  bool receive(const Message& message, Send send, absl::FunctionRef<void(const Message&)> deliver);
  /// Returns the borrowed payloads that nothing refers to any more.
  void return_unused(Send send);

 private:
  struct Lent {
    Bytes payload;
    std::shared_ptr<PayloadArena> arena;
  };
  struct Unused {
    std::mutex mutex;
    std::vector<uint64_t> loans;
  };

  Bytes borrow(const LentPayload& lent) const;

  FormatVersion version_;

  std::optional<uint64_t> offered_;  ///< An arena's token.
  bool is_mapped_ = false;
  std::map<uint64_t, Lent> lent_;
  uint64_t last_loan_ = 0;

  Bytes others_arena_;
  std::shared_ptr<Unused> unused_ = std::make_shared<Unused>();
};

}  // namespace pluck
