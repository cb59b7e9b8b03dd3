#include "sim/ledger.h"

#include "log/dumps.h"
#include "log/hole.h"
#include "log/reserve.h"
#include "log/selection.h"
#include "sim/manifest_trail.h"

namespace pluck::sim {
namespace {

/// A check goes through all triggers.
constexpr uint64_t pages_between_list_checks = 8;

bool is_listed(const WaitList& list, TriggerId id, const LoggedTrigger& trigger) {
  const auto has_last_interim = [&](const InterimPages& each) {
    return each.pages.contains(trigger.interim.rbegin()->first);
  };
  return !list.settled.contains(id) &&
         (trigger.interim.empty() || std::ranges::any_of(list.interim, has_last_interim));
}

}  // namespace

std::optional<Page> Ledger::load(const BlobRef& ref) {
  const Bytes* bytes = copies_.find(ref);
  const Result<Page> page = bytes != nullptr ? parse_page(ref, *bytes) : failure("it was never written");
  findings_.require(page && page->body(), "log only grows", "a committed page cannot be read");
  return page && page->body() ? std::optional(*page) : std::nullopt;
}

bool Ledger::is_committed(const Page& page) const {
  const uint64_t number = page.header.number.value;
  return number <= pages_.size() && pages_.at(number - 1).ref.id == page.ref.id;
}

/// A new etcd cluster may commit several pages at once, and may drop opening pages, of which nobody has
/// heard.
void Ledger::commit(const BlobRef& head) {
  std::vector<Page> fresh;
  std::optional<Page> page = load(head);
  while (page && !is_committed(*page)) {
    fresh.push_back(*page);
    page = page->header.catalog.empty() ? std::nullopt : load(page->header.catalog.back().last_page);
  }
  if (allows_salvage_ && fresh.empty()) {
    return;  // The tail goes with the salvage's first page.
  }
  if (const PageHeader last = page ? page->header : PageHeader{};
      !fresh.empty() && is_salvage(fresh.back().header.epoch, last)) {
    drop_tail(last.number.value);
  }
  for (const uint64_t kept = page ? page->header.number.value : 0; pages_.size() > kept; pages_.pop_back()) {
    findings_.require(pages_.back().is_opening, "log only grows", "committed page {} of epoch {} is dropped",
                      pages_.back().header.number, pages_.back().header.epoch);
  }
  std::for_each(fresh.rbegin(), fresh.rend(), [this](const Page& next) { apply(next); });
}

void Ledger::drop_tail(size_t kept) {
  if (kept == pages_.size()) {
    return;
  }
  const bool loses_commits = !std::ranges::all_of(std::span(pages_).subspan(kept), &LoggedPage::is_opening);
  pages_.resize(kept);
  const PageHeader last = pages_.empty() ? PageHeader{} : pages_.back().header;
  std::tie(run_, counts_, cursor_) = std::tie(last.state.run, last.state.counts, last.state.cursor);
  for (auto& [id, trigger] : triggers_) {
    if (trigger.saved_in > last.number) {
      trigger.saved_at.reset();
    }
  }
  if (loses_commits) {
    give_up_unsaved();  // So a record for one of them is a finding.
  }
}

/// Open dumps go on.
void Ledger::give_up_unsaved() {
  std::erase_if(triggers_, [this](const auto& entry) {
    return !entry.second.saved_at && find_dump(state(), entry.first) == nullptr;
  });
  std::erase_if(by_name_, [this](const auto& entry) { return !triggers_.contains(entry.second); });
  unsaved_ = state().dumps.open.size();
}

void Ledger::apply(const Page& page) {
  const PageHeader& header = page.header;
  if (is_salvage(header.epoch, pages_.empty() ? PageHeader{} : pages_.back().header)) {
    findings_.require(allows_salvage_, "log only grows", "epoch {} salvages unasked", header.epoch);
    if (header.state.unsaved_from == header.number && header.contents.saved.empty()) {
      give_up_unsaved();
    }
    has_salvaged_ = true;
    for (const OpenDump& dump : header.state.dumps.open) {
      dumps_open_at_a_salvage_.push_back(dump.accepted.trigger);
    }
  }
  const bool is_new_epoch = pages_.empty() || header.epoch != pages_.back().header.epoch;
  findings_.require(!is_new_epoch || !allows_salvage_ || header.epoch > highest_epoch_, "log only grows",
                    "epoch {} is used again", header.epoch);
  highest_epoch_ = std::max(highest_epoch_, header.epoch);
  PageBody body = page.body().value();
  gaps_.complete(header, body);
  loop_.trace("page {} of epoch {} is committed: run {} {}, {} accepted, {} saved", header.number,
              header.epoch, header.state.run, name_of(header.state.phase), body.accepted.size(),
              body.saved.size());
  const Epoch last_epoch = pages_.empty() ? Epoch{} : pages_.back().header.epoch;
  findings_.require(header.number.value == pages_.size() + 1 && header.epoch >= last_epoch, "log only grows",
                    "page {} of epoch {} follows page {} of epoch {}", header.number, header.epoch,
                    pages_.size(), last_epoch);
  // A salvage may take up a page that its nodes wrote and never acknowledged, so the disks are looked at.
  const size_t salvaged_copies = allows_salvage_ && !has_salvaged_ ? copies_.hosts_with(page.ref) : 0;
  if (salvaged_copies == 1) {
    salvaged_pages_.push_back(page.ref);
  } else if (salvaged_copies == 0) {
    copies_.require_two(page.ref, "page");
  }
  pages_.push_back({page.ref, header, loop_.elapsed(), header.epoch != last_epoch, header.state.excluded});
  pages_.back().header.catalog.clear();

  auto accepted = body.accepted.begin();
  const auto apply_accepted_before = [&](RunNumber run) {
    for (; accepted != body.accepted.end() && run_of(accepted->trigger) < run; ++accepted) {
      apply(*accepted);
    }
  };
  for (const RunEvent& event : body.events) {
    check_is_in_time(event);
    if (!std::holds_alternative<GapPart>(event.what)) {
      pages_.back().events.push_back(event);
    }
    if (const auto* started = std::get_if<RunStarted>(&event.what)) {
      apply_accepted_before(event.run);
      findings_.require(
          event.run > highest_run_ && (event.run == run_ + 1 || header.state.skipped.contains(event.run - 1)),
          "one record", "run {} starts after run {}", event.run, highest_run_);
      highest_run_ = event.run;
      std::tie(run_, settings_, counts_, cursor_) = std::tuple(event.run, started->settings, RunCounts{}, 0);
    } else if (const auto* changed = std::get_if<ExclusionsChanged>(&event.what)) {
      pages_.back().excluded.add(changed->excluded);
    }
  }
  apply_accepted_before(RunNumber{max_run_number});
  for (const Saved& saved : body.saved) {
    apply(saved, body);
  }
  for (const RunEvent& event : body.events) {
    if (const auto* dump = std::get_if<DumpSaved>(&event.what)) {
      apply(*dump);
    }
  }
  check_state(header.state);
  check_dumps(header.state);
  for (const Interim& interim : body.interim) {
    for (const Saved& record : interim.records) {
      if (const auto found = triggers_.find(record.trigger); found != triggers_.end()) {
        found->second.interim[header.number] = interim.awaited;
      }
    }
  }
  if (header.state.wait_list && header.number.value % pages_between_list_checks == 0) {
    const PageNumber first = header.state.unsaved_from;
    const Duration settled_until = first.value > 1 ? pages_[first.value - 2].committed_at : Duration::min();
    for (const auto& [id, trigger] : triggers_) {
      if (!trigger.saved_at && !trigger.accepted.decision.dump && trigger.accepted_at > settled_until &&
          !header.state.abandoned.contains(id)) {
        findings_.require(is_listed(*header.state.wait_list, id, trigger), "one record",
                          "the wait list of page {} leaves out trigger {}", header.number, number_of(id));
      }
    }
  }
}

void Ledger::apply(const Accepted& accepted) {
  const std::string name = name_of(accepted.trigger);
  const Decision& decision = accepted.decision;
  const TriggerId next = trigger_id(run_, ++counts_.accepted);
  findings_.require(accepted.trigger == next, "one record", "{} is logged where {} is due", name,
                    name_of(next));
  const auto [first, is_new] = by_name_.emplace(std::pair(decision.key, decision.t), accepted.trigger);
  findings_.require(is_new, "one record", "{} is both {} and {}", decision.key, name_of(first->second), name);

  const Result<ModuleList> modules = select_modules(decision, settings_, cursor_);
  findings_.require(accepted.cursor == cursor_ && modules == accepted.modules, "reproducible",
                    "the modules or the cursor of {} do not follow from the log", name);
  findings_.require(
      std::ranges::none_of(accepted.modules,
                           [&](ModuleId module) { return settings_.uninstalled.contains(module); }),
      "reproducible", "{} has a module that is not installed", name);
  if (const auto* sequential = std::get_if<SequentialModules>(&decision.selector)) {
    for (uint32_t taken = 0; taken < sequential->count;
         cursor_ = (cursor_ + 1) % settings_.detector.modules) {
      taken += settings_.uninstalled.contains(ModuleId{cursor_}) ? 0 : 1;
    }
  }
  triggers_[accepted.trigger] = {accepted, submitted_[{decision.key, decision.t}], loop_.elapsed()};
  ++unsaved_;
  if (decision.dump) {
    dumps_.insert(accepted.trigger);
  }
}

void Ledger::apply(const Saved& saved, const PageBody& body) {
  const auto found = triggers_.find(saved.trigger);
  if (!findings_.require(found != triggers_.end() && !found->second.saved_at, "one record",
                         "{} is saved twice, or without being accepted", name_of(saved.trigger))) {
    return;
  }
  LoggedTrigger& trigger = found->second;
  trigger.saved_at = loop_.elapsed();
  trigger.saved_in = pages_.back().header.number;
  trigger.missing = saved.missing;
  std::vector<uint32_t> packs = body.packs_in(saved.lists);
  packs.insert(packs.begin(), saved.packs.begin(), saved.packs.end());
  for (const uint32_t pack : packs) {
    copies_.require_two(trigger.packs.emplace_back(body.packs[pack]).blob, "pack");
  }
  --unsaved_;
  if (run_of(saved.trigger) == run_) {
    ++counts_.saved;
    counts_.incomplete += saved.missing.empty() ? 0 : 1;
  }
}

void Ledger::apply(const DumpSaved& dump) {
  const std::string name = name_of(dump.accepted.trigger);
  const auto found = triggers_.find(dump.accepted.trigger);
  if (!findings_.require(found != triggers_.end() && found->second.saved_in == pages_.back().header.number &&
                             encode(found->second.accepted, newest_version).text() ==
                                 encode(dump.accepted, newest_version).text(),
                         "one record", "the record of {} is not that of its decision, or not in one page",
                         name)) {
    return;
  }
  const VolumeId volume = volume_id(run_of(dump.accepted.trigger), dump.volume);
  const std::optional<Gap> stored =
      stored_.find_among(found->second.missing, volume, pages_.back().ref.id, state().drained);
  findings_.require(!stored, "complete", "{} lists samples of link {} as {} that are on a disk", name,
                    stored.value_or(Gap{}).link, name_of(stored.value_or(Gap{}).reason));
  ManifestTrail trail;
  for (trail.add(dump); trail.next();) {
    trail.take(copies_.find(*trail.next()));
  }
  findings_.require(trail.is_whole(), "exact", "{} names a manifest that cannot be read", name);
  found->second.packs = trail.packs();
  for (const PackRef& pack : trail.packs()) {
    // A writer also counts a copy that was synced after it had hung up.
    if (!copies_.has_untold_second_host(pack.blob)) {
      copies_.require_two(pack.blob, "dump's blob");
    }
  }
}

/// For a dump that the latest page has given up.
void Ledger::check_nothing_is_left(TriggerId id) {
  const OpenDump* dump = find_dump(pages_.at(pages_.size() - 2).header.state, id);
  if (!findings_.require(dump != nullptr, "one record", "{} is given up without being open", name_of(id))) {
    return;
  }
  findings_.require(std::ranges::count(dumps_open_at_a_salvage_, id) > 0, "never dropped",
                    "{} is given up, though it was not open at a salvage", name_of(id));
  std::vector<Gap> all;
  for (const ModuleId module : dump->accepted.modules) {
    const LinkRange links = detector_of(*dump).links_of(module);
    for (LinkId link = links.begin; link < links.end; ++link) {
      if (!dump->excluded.contains(link)) {
        all.push_back({link, samples_of(*dump), GapReason::overwritten});
      }
    }
  }
  const std::optional<Gap> stored =
      stored_.find_among(all, volume_of(*dump), pages_.back().ref.id, state().drained);
  findings_.require(!stored, "never dropped", "{} is given up, though samples of link {} are on a disk",
                    name_of(id), stored.value_or(Gap{}).link);
}

void Ledger::check_dumps(const LogState& state) {
  for (const OpenDump& dump : state.dumps.open) {
    stored_.note_open(dump);
  }
  for (const TriggerId id : dumps_) {
    const OpenDump* open = find_dump(state, id);
    // A salvage has left nothing of it.
    if (const LoggedTrigger* dump = find(id); dump != nullptr && !dump->saved_at && open == nullptr &&
                                              state.salvaged_at && state.damaged.exact.contains(id)) {
      check_nothing_is_left(id);
      by_name_.erase({dump->accepted.decision.key, dump->accepted.decision.t});
      triggers_.erase(id);
      --unsaved_;
    }
    const auto found = triggers_.find(id);
    const bool is_unsaved = found != triggers_.end() && !found->second.saved_at;
    if (findings_.require(is_unsaved == (open != nullptr), "one record", "the log's state is wrong about {}",
                          name_of(id)) &&
        open != nullptr && open->written_at && !found->second.written_at) {
      found->second.written_at = loop_.elapsed();
    }
  }
}

/// A run's live time is final once it has stopped (D1).
void Ledger::check_is_in_time(const RunEvent& event) {
  const bool is_dead_time =
      std::holds_alternative<DeadTime>(event.what) || std::holds_alternative<DeadTimeBegan>(event.what);
  if (is_dead_time && pages_.size() > 1) {
    findings_.require(!has_stopped(pages_[pages_.size() - 2].header.state, event.run), "never changes",
                      "dead time is added to run {} after it has stopped", event.run);
  }
}

void Ledger::check_state(const LogState& state) {
  findings_.require(state.phase == RunPhase::stopped || !state.released.contains(state.run), "never changes",
                    "run {} is released while it is open", state.run);
  const auto tie = [](const RunCounts& counts) {
    return std::tie(counts.accepted, counts.saved, counts.incomplete);
  };
  findings_.require(state.run == run_ && tie(state.counts) == tie(counts_) && state.cursor == cursor_,
                    "one record", "the log's state does not match its entries");
}

void Ledger::note_announced(TriggerId trigger) {
  if (const auto found = triggers_.find(trigger); found != triggers_.end() && !found->second.announced_at) {
    found->second.announced_at = loop_.elapsed();
  }
}

const LoggedTrigger* Ledger::find(TriggerId trigger) const {
  const auto found = triggers_.find(trigger);
  return found == triggers_.end() ? nullptr : &found->second;
}

const LoggedTrigger* Ledger::find(const Decision& decision) const {
  const auto found = by_name_.find({decision.key, decision.t});
  return found == by_name_.end() ? nullptr : find(found->second);
}

bool Ledger::was_ever(Range<Duration> during, const std::function<bool(const LoggedPage&)>& test) const {
  const auto first = std::ranges::lower_bound(pages_, during.begin, {}, &LoggedPage::committed_at);
  const auto last = std::ranges::upper_bound(pages_, during.end, {}, &LoggedPage::committed_at);
  return std::any_of(first == pages_.begin() ? first : std::prev(first), last, test);
}

}  // namespace pluck::sim
