#pragma once

#include <functional>
#include <map>

#include "blob/blob_store.h"
#include "blob/storage_view.h"

namespace pluck {

/// Asks storage nodes for their newest log pages, again and again: one that cannot tell yet does not answer.
class Surveyor {
 public:
  Surveyor(World& world, StorageView& view) : world_(world), view_(view) {}

  void survey(StorageId node, std::function<void(PageSurvey)> done);

  void on_answer(StorageId node, const Surveyed& answer);
  void on_open() { next_round_ = {}; }
  Instant step();

 private:
  struct Survey {
    StorageId node;
    std::function<void(PageSurvey)> done;
  };

  World& world_;
  StorageView& view_;
  std::map<uint64_t, Survey> surveys_;  ///< By request.
  uint64_t next_request_ = 0;
  Instant next_round_{};
};

}  // namespace pluck
