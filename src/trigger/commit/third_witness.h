#pragma once

#include <deque>
#include <optional>

#include "format/page.h"
#include "trigger/commit/note_watch.h"

namespace pluck {

/// Holds back the news of a commit until a third host has it on its disk (T13). If the two hosts with the
/// page then lose their last writes, the next start learns of that, and cannot take it for a power cut.
///
/// The witness is the page's third copy, which is written while etcd commits. If that is late, or there is no
/// third storage host, it is the note of any other host.
///
/// One failed host of three must not stop the cluster. So if no other host answers in time, nothing waits
/// until one does again.
class ThirdWitness {
 public:
  ThirdWitness(const Config& config, NoteWatch& notes, PageNumber head)
      : config_(config), notes_(notes), passed_(head) {}

  /// The third node has answered for this page, or there is none. `retired` is as in LogState.
  void on_third_copy(PageNumber page, bool stored, std::span<const StorageId> retired);
  /// Call it in the pages' order.
  void on_commit(LogPlace place, const BlobRef& page, Instant now);
  Instant step(Instant now);
  /// The last page that may be told of.
  PageNumber passed() const { return passed_; }

 private:
  struct Commit {
    LogPlace place;
    NoteWatch::Holders holders;
    Instant at;
  };

  bool has_three_storage_hosts(std::span<const StorageId> retired) const;
  bool is_witnessed(const Commit& commit) const;

  const Config& config_;
  NoteWatch& notes_;
  std::deque<Commit> waiting_;
  std::optional<Commit> missed_;  ///< It was waited for in vain, and still has no witness.
  PageNumber copied_;             ///< The last page that three hosts have.
  PageNumber uncopied_;           ///< The last page that goes to no third host.
  PageNumber passed_;
};

}  // namespace pluck
