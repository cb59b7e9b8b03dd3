#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/client.h"
#include "format/lost_records_message.h"
#include "verify/loss_audit.h"

namespace pluck {

/// Finds out, with nobody reading, what no storage node has any more.
///
/// Data can be lost only when a storage node loses a copy, restarts or is retired. So it audits the log at
/// its own start and after each such event, on a thread of its own, and costs a healthy cluster nothing.
/// Files can come back without any event, so an audit that finds a loss is repeated.
///
/// Findings are about one history of the log, and count only while that is the cluster's. None is while the
/// end of the log is unknown, since an operator may yet give it up.
class LossWatch {
 public:
  explicit LossWatch(const Config& config);

  /// Takes each poll of the cluster.
  void add(const ClusterStatus& status);
  /// What is lost, in plain words, or nothing.
  std::vector<std::string> alarms() const;
  /// Those that the findings name. It is another object whenever they have changed, and null at first.
  std::shared_ptr<const LostRecords> records() const;

 private:
  void watch(const std::stop_token& stop);
  /// False if it has to be repeated.
  bool audit(Client& client);
  void publish(const LossAudit::Findings& findings, const Head& head, bool is_whole);

  const Config& config_;
  std::vector<std::optional<double>> last_signs_;
  RangeSet<RunNumber> last_released_;
  std::optional<Lineage> history_;  ///< As a leader last told it.

  mutable std::mutex mutex_;  ///< Guards the four members after changed_.
  std::condition_variable_any changed_;
  bool is_due_ = false;
  LossAudit::Findings findings_;
  LogPosition audited_;  ///< The head that led to the latest of them.
  std::shared_ptr<const LostRecords> records_;
  std::jthread thread_;
};

}  // namespace pluck
