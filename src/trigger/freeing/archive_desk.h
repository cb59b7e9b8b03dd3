#pragma once

#include <map>

#include "format/archive_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/model/context.h"

namespace pluck {

/// The first trigger from this one on that has not been called `saved`, other than dumps.
using FirstUnsaved = std::function<std::optional<TriggerId>(TriggerId from)>;

/// The leader's side of the archivers: it has one mark the folders, gives each volume to one, and logs what
/// they have verified.
///
/// Who has which job is only in its memory. Two archivers on one volume cost time and nothing else, and a new
/// leader leaves each job with an archiver that says it is at work on it.
class ArchiveDesk {
 public:
  ArchiveDesk(const TriggerContext& context, LogWriter& log,
              std::function<void(const ArchivedLog&)> on_archived);

  void on_state(uint32_t archiver, ArchiverState state);
  void on_close(uint32_t archiver) { archivers_[archiver].owes_answer = false; }
  /// Call it many times a second.
  void step(const FirstUnsaved& first_unsaved);

 private:
  struct Archiver {
    ArchiverState state;
    std::optional<Instant> heard_at;
    bool is_new = false;  ///< Whether `state` has yet to be looked at.
    Instant next_orders{};
    bool owes_answer = false;
    Instant asked_at{};
    size_t jobs = 0;
  };
  struct Task {
    ArchiveJob job;
    std::optional<uint32_t> holder;
    Instant due{};
    Duration pause{};  ///< After its last attempt.
  };

  bool answers(uint32_t archiver) const;
  bool is_fit(uint32_t archiver) const { return answers(archiver) && archivers_[archiver].state.is_fit; }
  bool are_configured(std::span<const ArchiveFolder> folders) const;
  void list_tasks(const FirstUnsaved& first_unsaved);
  void take_marks(uint32_t archiver);
  void take(uint32_t archiver, const ArchiveOutcome& outcome);
  void put_off(Task& task);
  void assign(Task& task, std::optional<uint32_t> archiver);
  void deal();
  void choose_marker();
  void send_orders();

  World& world_;
  const Config& config_;
  LogWriter& log_;
  std::function<void(const ArchivedLog&)> on_archived_;
  std::span<const Node> nodes_;
  std::vector<Archiver> archivers_;
  std::map<VolumeId, Task> tasks_;
  std::optional<Instant> began_at_;
  uint32_t next_turn_ = 0;
  uint32_t marker_ = 0;
  Instant marks_until_{};
  std::vector<ArchiveFolder> proposed_;  ///< The latest marker's, which the others are to look for.
  uint32_t proposer_ = 0;
  uint64_t attempts_ = 0;
};

}  // namespace pluck
