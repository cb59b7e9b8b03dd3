#pragma once

#include <map>
#include <set>

#include "blob/blob_store.h"
#include "blob/storage_view.h"

namespace pluck {

/// Asks all storage nodes for the log page that comes before a lost one, and takes the best of their answers.
class PageFinder {
 public:
  PageFinder(World& world, StorageView& view) : world_(world), view_(view) {}

  void find(const PageSearch& search, BlobStore::FindCallback done);

  void on_answer(StorageId node, const PageFound& answer);
  Instant step();

 private:
  struct Question {
    PageSearch search;
    BlobStore::FindCallback done;
    Duration started{};  ///< By StorageView::listened.
    std::set<StorageId> unheard;
    std::optional<LabelledBlob> best;
  };

  void ask(uint64_t request, const Question& question);
  /// Calls back and forgets the question, if every node has answered or is not worth waiting for.
  void finish_if_over(uint64_t request);

  World& world_;
  StorageView& view_;
  std::map<uint64_t, Question> questions_;  ///< By request.
  uint64_t next_request_ = 0;
  Instant next_round_{};
};

}  // namespace pluck
