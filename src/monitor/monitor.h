#pragma once

#include <optional>

#include "client/status.h"
#include "logbook/logbook_keeper.h"
#include "logbook/logbook_trade.h"
#include "monitor/aftermath.h"
#include "monitor/alarm_recorder.h"
#include "monitor/loss_watch.h"
#include "monitor/trends.h"
#include "monitor/waiting_runs.h"
#include "net/socket_world.h"

namespace pluck {

/// Polls the cluster at a fixed pace and remembers the result. Pages and scrapers read that, so the cluster's
/// nodes do the same work however many people are watching.
class Monitor final : public Machine {
 public:
  Monitor(SocketWorld& world, const Config& config, LogbookKeeper& keeper);

  /// Nothing until the first poll has ended.
  const std::optional<ClusterStatus>& status() const { return status_; }
  const Trends& trends() const { return trends_; }
  const Logbook& logbook() const { return book_; }

  void on_open(Peer peer) override;
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  Report report(const Activity& recent) const;
  std::vector<Alarm> alarms_with(const Activity& recent);
  std::optional<Report>& own_report();
  void finish_poll();
  void tell_lost_records();

  SocketWorld& world_;
  const Config& config_;
  Instant started_at_;
  std::optional<Instant> start_ended_at_;  ///< That of the cluster.
  Duration interval_;
  StatusPoll poll_;
  bool is_polling_ = false;
  bool is_poll_sound_ = false;
  Instant polled_at_;
  Instant next_poll_;
  Instant stepped_at_;
  std::optional<ClusterStatus> status_;
  Trends trends_;
  LossWatch losses_;
  WaitingRuns waiting_runs_{config_};
  std::map<Peer, std::shared_ptr<const LostRecords>> told_;  ///< Over the present connections.
  Aftermath aftermath_;
  Logbook& book_;
  AlarmRecorder recorder_;
  LogbookTrade trade_;
};

}  // namespace pluck
