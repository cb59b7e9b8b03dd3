#include "trigger/recovery/head_search.h"

#include <algorithm>
#include <ranges>

#include "log/reserve.h"
#include "log/retirement.h"
#include "log/spares.h"
#include "trigger/recovery/end_verdict.h"

namespace pluck {
namespace {

constexpr Duration verdict_lifetime = 1s;
constexpr Duration wait_for_booting_hosts = 10s;
constexpr Duration wait_for_running_hosts = 500ms;
constexpr size_t max_named_nodes = 1U << 16;

std::optional<LabelledBlob> newest_page(const Surveys& surveys) {
  const auto rank = [](const LabelledBlob& page) { return std::pair(page.label.epoch, page.label.page); };
  std::optional<LabelledBlob> newest;
  for (const std::optional<PageSurvey>& survey : surveys | std::views::values) {
    if (survey && survey->newest && (!newest || rank(*survey->newest) > rank(*newest))) {
      newest = survey->newest;
    }
  }
  return newest;
}

/// A page that names a node comes before any that goes to it. With no page, any witness means doubt.
std::vector<StorageId> unused_spares(const Config& config, const Evidence& evidence) {
  if (evidence.newest) {
    return new_spares(config, evidence.newest->header.state);
  }
  return evidence.witnesses.empty() ? spare_storage(config) : std::vector<StorageId>{};
}

}  // namespace

HeadSearch::HeadSearch(const TriggerContext& context, const Terms& terms, SalvageChoice choice)
    : context_(context),
      since_(terms.since),
      began_at_(context.world.now()),
      evidence_{choice, terms.lost_head} {
  for (const Node& node : context.config.nodes_of(Role::storage)) {
    const StorageId id{node.index};
    evidence_.surveys[id];
    context.blobs.survey(id, lifetime_.guard([this, id](const PageSurvey& survey) {
      if (!adoption_) {
        evidence_.surveys[id] = survey;
        if (!context_.blobs.is_unconfirmed(id)) {
          running_on_.insert(id);
        }
      }
    }));
  }
}

std::vector<StorageId> HeadSearch::out_of_service(const std::set<StorageId>& gone) const {
  std::vector<StorageId> nodes = retired_nodes(evidence_);
  nodes.insert(nodes.end(), gone.begin(), gone.end());
  std::ranges::copy(unused_spares(context_.config, evidence_), std::back_inserter(nodes));
  return nodes;
}

std::vector<StorageId> HeadSearch::draining() const {
  return has_page() ? draining_nodes(evidence_.newest->header.state) : std::vector<StorageId>{};
}

std::vector<StorageId> HeadSearch::awaited(const std::set<StorageId>& gone) const {
  const Surveys& heard = evidence_.surveys;
  std::vector<StorageId> out = out_of_service(gone);
  // A draining node has no newer page, but nobody would ask for its packs once it has left the configuration.
  for (const StorageId node : draining()) {
    if (!heard.contains(node)) {
      std::erase(out, node);
    }
  }
  if (context_.world.now() < awaits_retired_until_) {
    std::erase_if(out, [&](StorageId node) { return heard.contains(node) && !gone.contains(node); });
  }
  std::vector<StorageId> nodes;
  // The newest page may name nodes that the configuration has dropped, and they may have newer ones.
  const size_t named =
      std::max<size_t>(heard.size(), has_page() ? evidence_.newest->header.state.storage_nodes : 0);
  for (StorageId node; node.value < std::min<size_t>(named, max_named_nodes); ++node) {
    if (!(heard.contains(node) && heard.at(node)) && std::ranges::count(out, node) == 0) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

/// Where only etcd is new, data taking waits. Each commit was on two nodes, so if at most one has restarted,
/// another remembers it, and no note can know more.
bool HeadSearch::is_booting() const {
  const std::vector<StorageId> retired = out_of_service({});
  const auto may_have_forgotten = [&](StorageId node) {
    return !running_on_.contains(node) && std::ranges::count(retired, node) == 0;
  };
  return std::ranges::count_if(evidence_.surveys | std::views::keys, may_have_forgotten) > 1;
}

/// An old folder is about to be brought up to date, which deletes from it what has been released. It may be
/// part of a restore whose other folders belong to retired nodes. Their hosts start those that are awaited.
void HeadSearch::await_retired_if_needed(const LogSide& side) {
  if (awaits_retired_until_ || !has_page() || !is_booting()) {
    return;
  }
  const Surveys own = side.sift(evidence_.surveys);
  const PageHeader& newest = evidence_.newest->header;
  if (has_old_folder(newest, own) && !doubt_about_end(newest, own)) {
    awaits_retired_until_ = context_.world.now() + wait_for_booting_hosts;
  }
}

std::vector<std::string_view> HeadSearch::awaited_hosts(const std::set<StorageId>& gone) const {
  const Instant now = context_.world.now();
  const bool waits = now < since_ + (is_booting() ? wait_for_booting_hosts : wait_for_running_hosts);
  std::vector<std::string_view> hosts =
      waits ? context_.notes.unheard(out_of_service(gone)) : std::vector<std::string_view>{};
  // A retired node that runs is a witness like any other.
  for (const Node& node : context_.config.nodes_of(Role::storage)) {
    const StorageId id{node.index};
    if (!evidence_.surveys.at(id) && !gone.contains(id) && context_.world.is_open(peer_of(node)) &&
        (waits || now < began_at_ + wait_for_running_hosts)) {
      hosts.push_back(node.host);
    }
  }
  return hosts;
}

bool HeadSearch::follows_down() const {
  return std::ranges::all_of(
      evidence_.surveys | std::views::values,
      [](const std::optional<PageSurvey>& survey) { return !survey || survey->follows_down; });
}

bool HeadSearch::is_spent() const {
  return has_failed_ ||
         (verdict_ && !is_going_on_ && context_.world.now() > concluded_at_ + verdict_lifetime);
}

void HeadSearch::advance(const std::set<StorageId>& gone) {
  if (!verdict_ && !adoption_ && !reading_) {
    evidence_.witnesses = list_witnesses(evidence_.surveys, context_.notes);
    const Result<LogSide> side = choose_side(evidence_.surveys, evidence_.witnesses, choice(), restored_to_);
    const std::optional<LabelledBlob> head = side ? newest_page(side->sift(evidence_.surveys)) : std::nullopt;
    if (!head) {
      evidence_.newest.reset();
    }
    if (head && (!has_page() || evidence_.newest->ref.id != head->ref.id)) {
      read(*head);
      return;
    }
    if (side && awaited(gone).empty()) {
      await_retired_if_needed(*side);
    }
    if (awaited(gone).empty() && awaited_hosts(gone).empty()) {
      if (!side) {
        conclude(side);
      } else if (!falls_back_to_restored(*side)) {
        adoption_.emplace(context_.blobs, *side, evidence_.surveys, evidence_.newest);
      }
    }
  }
  if (const std::optional<Result<LogSide>> side = !verdict_ && adoption_ ? adoption_->poll() : std::nullopt) {
    conclude(*side);
  }
}

/// It takes the newest page of the whole history to show a rift. The next step then finds the old side's.
bool HeadSearch::falls_back_to_restored(const LogSide& side) {
  if (choice().kind != SalvageChoice::Kind::from || restored_to_ || !has_page()) {
    return false;
  }
  restored_to_ = find_restored_place(choice().node, evidence_.newest->header, side.sift(evidence_.surveys));
  return restored_to_.has_value();
}

void HeadSearch::read(const LabelledBlob& head) {
  reading_ = true;
  context_.blobs.get(head.ref, lifetime_.guard([this, head](const Result<Bytes>& bytes) {
    reading_ = false;
    const Result<Page> page = bytes.and_then([&](const Bytes& got) { return parse_page(head.ref, got); });
    if (page) {
      evidence_.newest = *page;
      newest_label_ = head.label;
      newest_bytes_ = *bytes;
    }
    has_failed_ = !page;
  }));
}

void HeadSearch::conclude(const Result<LogSide>& side) {
  concluded_at_ = context_.world.now();
  if (side) {
    verdict_ = reach_verdict(evidence_, *side, EraId{context_.world.random()},
                             unreadable_files(evidence_.surveys, context_.notes));
    if (const std::vector<StorageId> spares = unused_spares(context_.config, evidence_); !spares.empty()) {
      NextEra& next = verdict_->next;
      next.retired.insert(next.retired.end(), spares.begin(), spares.end());
      if (!has_page()) {
        next.bequest = next.bequest.value_or(Bequest{});
        next.bequest->retired = next.retired;
      }
    }
    return;
  }
  const bool can_choose = !adoption_ && choice().kind == SalvageChoice::Kind::newest;
  verdict_ = {UnknownEnd{side.error().message},
              {.obstacle = can_choose ? choose_a_history : side.error().message}};
}

void HeadSearch::go_on() {
  PLUCK_CHECK(!verdict_.value().doubt || !verdict_->plan.obstacle);
  is_going_on_ = true;
  const NextEra& next = verdict_->next;
  context_.blobs.follow({.lineage = next.lineage, .retired = next.retired, .draining = draining()});
  // A second copy of a salvaged page would make an empty folder look sound.
  has_found_ = !next.head || is_salvage(next.epoch, evidence_.newest->header);
  if (!has_found_) {
    context_.blobs.put_again(*next.head, newest_label_, newest_bytes_,
                             lifetime_.guard([this](const BlobRef& ref) {
                               verdict_->next.head = ref;
                               has_found_ = true;
                             }));
  }
}

}  // namespace pluck
