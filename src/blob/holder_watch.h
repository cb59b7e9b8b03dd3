#pragma once

#include <functional>
#include <vector>

#include "blob/storage_view.h"

namespace pluck {

/// Notices when a storage node's earlier acknowledgements stop being evidence of copies (B2): its connection
/// closes, it falls silent, it reports damage, or it is retired or comes to share a failure domain. Nothing
/// is known of what happened to it before this process began, or while it was not heard.
///
/// The copies may well be there still. Whoever has the samples at hand stores them again, and repair sees to
/// the rest.
class HolderWatch {
 public:
  HolderWatch(World& world, const StorageView& view, std::function<void(StorageId)> on_doubt);

  /// As in BlobStore.
  Instant doubted_at(StorageId node) const {
    return node.value < holders_.size() ? holders_[node.value].doubted_at : Instant::min();
  }
  Instant last_doubt() const { return last_doubt_; }
  bool may_have_missed_doubts() const;
  std::vector<StorageId> unheard() const;
  Instant heard_at(StorageId node) const;
  void doubt_if_unheard(StorageId node);

  void on_state(StorageId node, const StorageState& state);
  void on_close(StorageId node);
  /// Looks for silence and retirements. Call it at least as often as the view's step().
  void step();

 private:
  struct Holder {
    /// From its latest state. Nothing while it is closed or silent.
    std::optional<uint64_t> mishaps;
    Instant doubted_at;
    Instant heard_at = Instant::min();
  };

  void doubt(StorageId node);
  void review_retirements();

  World& world_;
  const StorageView& view_;
  std::function<void(StorageId)> on_doubt_;
  Instant began_at_;
  std::vector<Holder> holders_;
  std::vector<StorageId> retired_;
  std::vector<uint32_t> domains_;
  Instant last_doubt_ = began_at_;
  Instant next_review_{};
};

}  // namespace pluck
