#include "trigger/standby/head_search.h"

namespace pluck {

HeadSearch::HeadSearch(const TriggerContext& context) : blobs_(context.blobs) {
  for (const Node& node : context.config.nodes_of(Role::storage)) {
    const StorageId id{node.index};
    unheard_.insert(id);
    blobs_.survey(id, lifetime_.guard([this, id](const PageSurvey& survey) { on_survey(id, survey); }));
  }
}

void HeadSearch::on_survey(StorageId node, const PageSurvey& survey) {
  if (restoring_) {
    return;
  }
  unheard_.erase(node);
  highest_epoch_ = std::max(highest_epoch_, survey.highest_epoch);
  const auto rank = [](const LabelledBlob& page) { return std::pair(page.label.epoch, page.label.page); };
  if (survey.newest && (!newest_ || rank(*survey.newest) > rank(*newest_))) {
    newest_ = survey.newest;
    newest_bytes_.reset();
    retired_.clear();
  }
}

std::vector<StorageId> HeadSearch::awaited(const std::set<StorageId>& gone) const {
  std::vector<StorageId> nodes;
  std::ranges::copy_if(unheard_, std::back_inserter(nodes), [&](StorageId node) {
    return !gone.contains(node) && std::ranges::find(retired_, node) == retired_.end();
  });
  return nodes;
}

std::optional<HeadSearch::Found> HeadSearch::advance(const std::set<StorageId>& gone) {
  if (newest_ && !newest_bytes_) {
    read_newest();
  } else if (!restoring_ && awaited(gone).empty()) {
    restoring_ = true;
    if (newest_ && newest_bytes_) {
      blobs_.put_again(newest_->ref, newest_->label, *newest_bytes_,
                       lifetime_.guard([this](const BlobRef& head) { found_ = {head, highest_epoch_}; }));
    } else {
      found_ = {std::nullopt, highest_epoch_};
    }
  }
  return found_;
}

void HeadSearch::read_newest() {
  if (!newest_ || std::exchange(reading_, true)) {
    return;
  }
  blobs_.get(newest_->ref, lifetime_.guard([this, ref = newest_->ref](const Result<Bytes>& bytes) {
    reading_ = false;
    const Result<Page> page = bytes.and_then([&](const Bytes& got) { return parse_page(ref, got); });
    if (page && newest_ && newest_->ref == ref) {
      newest_bytes_ = *bytes;
      retired_ = page->header.firmly_retired;
    }
    has_failed_ = !page;
  }));
}

}  // namespace pluck
