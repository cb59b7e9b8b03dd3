#pragma once

#include <absl/functional/function_ref.h>

#include "core/silence.h"
#include "format/dump_messages.h"
#include "trigger/model/context.h"

namespace pluck {

/// Carries the orders of dumps to the readout nodes. News goes out at once. Otherwise they are asked in turn,
/// so that the leader's work does not grow with their number. Orders that get no answer also go through a
/// builder.
class WriterLines {
 public:
  explicit WriterLines(const TriggerContext& context);

  /// The readout node, if it is a connection that only this class dials.
  static std::optional<uint32_t> writer_of(Peer peer, const Config& config);

  /// The node's orders have changed. Reports with the returned serial, or a later one, speak of the new ones.
  uint64_t note_news(uint32_t writer);
  void on_open(uint32_t writer) { note_news(writer); }
  /// False if they are older than others of that node.
  bool on_reports(uint32_t writer, const DumpReports& reports);
  /// `orders_for` leaves the serial to this class.
  Instant step(absl::FunctionRef<DumpOrders(uint32_t writer)> orders_for);

  bool is_silent(uint32_t writer) const;
  /// As in DumpReports.
  uint64_t speed(uint32_t writer) const { return writers_[writer].speed; }

 private:
  struct Writer {
    Instant asked_at = Instant::min();
    Silence silence;
    Silence own_line;
    uint64_t heard_serial = 0;
    uint64_t speed = 0;
    uint32_t next_builder = 0;
    bool has_orders = false;
    bool has_news = false;
  };

  bool is_due(uint32_t place) const;
  void ask(uint32_t place, DumpOrders orders);

  TriggerContext context_;
  std::span<const Node> nodes_;
  std::vector<Writer> writers_;
  std::vector<uint32_t> with_news_;
  uint64_t serial_ = 0;
  uint32_t next_turn_ = 0;
  Instant next_round_{};
};

}  // namespace pluck
