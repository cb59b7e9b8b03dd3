#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "format/page.h"
#include "log/hole.h"
#include "trigger/model/rows.h"

namespace pluck {

/// A page's body, with all the work done that does not depend on the pages before it.
struct DecodedPage {
  struct Record {
    TriggerId trigger;
    bool is_complete = false;
  };
  struct Key {
    DecisionId decision;
    TriggerId trigger;
    uint64_t fingerprint = 0;
    bool is_dump = false;
  };

  std::vector<Key> keys;  ///< Of all accepted decisions.
  /// Those that are no dumps. They have no samples or cohorts yet, since an earlier page names the detector.
  std::vector<Rows> accepted;
  std::vector<Record> saved;
  PageBody rest;  ///< Without those two lists.
};

Result<DecodedPage> decode_page(const Page& page, const Config& config);

/// Has several pages decoded at once on workers, and gives them back in their order, with the holes between
/// them.
class DecodingQueue {
 public:
  /// As World::offload.
  using Offload = std::function<void(Worker, const std::function<void()>&)>;
  struct Item {
    std::optional<Hole> hole;  ///< It takes the place of the other two.
    Page page;
    Result<DecodedPage> body;
    std::atomic<bool> is_done = false;  ///< Until then `body` belongs to the worker.
  };

  DecodingQueue(const Config& config, Offload offload) : config_(config), offload_(std::move(offload)) {}

  void add(Page page);
  void add(const Hole& hole);
  /// The oldest, or null if that is not done.
  std::shared_ptr<const Item> take();
  void clear() { items_.clear(); }

  bool empty() const { return items_.empty(); }
  bool is_full() const;

 private:
  const Config& config_;
  Offload offload_;
  std::deque<std::shared_ptr<Item>> items_;
};

}  // namespace pluck
