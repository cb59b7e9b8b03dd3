#pragma once

#include <map>
#include <set>
#include <variant>

#include "blob/blob_store.h"
#include "blob/storage_view.h"

namespace pluck {

/// Asks storage nodes which log pages they have, again and again: one that cannot tell yet does not answer.
class PageInquiries {
 public:
  using SurveyCallback = std::function<void(PageSurvey)>;

  PageInquiries(World& world, StorageView& view) : world_(world), view_(view) {}

  /// Asks one node for its newest pages.
  void survey(StorageId node, SurveyCallback done);
  /// Asks all nodes for the page that comes before a lost one, and takes the best of their answers.
  void find(const PageSearch& search, BlobStore::FindCallback done);

  void on_answer(StorageId node, const Surveyed& answer);
  void on_answer(StorageId node, const PageFound& answer);
  void on_open() { next_round_ = {}; }
  Instant step();

 private:
  struct Search {
    PageSearch wanted;
    BlobStore::FindCallback done;
    Duration started{};  ///< By StorageView::listened.
    std::optional<LabelledBlob> best;
    bool is_confirming = false;  ///< All are asked twice, for the reason that BlobReader gives.
  };
  struct Inquiry {
    std::set<StorageId> unheard;
    std::variant<SurveyCallback, Search> purpose;
  };

  void start(Inquiry inquiry);
  void ask(uint64_t request, const Inquiry& inquiry);
  /// Null unless an inquiry with this kind of purpose was waiting for the node, which it then no longer is.
  template <class Purpose>
  Purpose* hear(StorageId node, uint64_t request);
  /// Calls back and forgets a search, if every node has answered or is not worth waiting for.
  void end_search_if_over(uint64_t request);

  World& world_;
  StorageView& view_;
  std::map<uint64_t, Inquiry> inquiries_;  ///< By request.
  uint64_t next_request_ = 0;
  Instant next_round_{};
};

}  // namespace pluck
