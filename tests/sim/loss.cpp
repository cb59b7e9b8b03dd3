#include "sim/loss.h"

#include <cstring>

#include "log/reserve.h"
#include "log/volumes.h"
#include "sim/small_limits.h"
#include "sim/workload.h"
#include "storage/segment_format.h"

namespace pluck::sim {

Range<PageNumber> Loss::losable_pages() const {
  const std::vector<LoggedPage>& pages = trial_.ledger.pages();
  const auto end = std::ranges::find(pages.rbegin(), pages.rend(), false, &LoggedPage::is_opening);
  return {PageNumber{1}, end == pages.rend() ? PageNumber{1} : end->header.number};
}

void Loss::lose_page(PageNumber number) {
  trial_.loop.trace("FAULT every copy of page {} is lost", number);
  lost_pages_.insert(number);
  trial_.gaps.note_page_lost(number, trial_.loop.elapsed());
  destroy(trial_.ledger.pages().at(number.value - 1).ref);
}

void Loss::lose_pack(const BlobRef& pack) {
  trial_.loop.trace("FAULT every copy of pack {:x}-{} is lost", pack.id.writer, pack.id.serial);
  lost_packs_.emplace(pack.id, trial_.loop.elapsed());
  destroy(pack);
}

/// Two packs may have the same bytes, so a copy is known by the name in the header before it.
void Loss::destroy(const BlobRef& blob) {
  const Bytes& bytes = *trial_.copies.find(blob);
  for (const Node& node : trial_.config.nodes_of(Role::storage)) {
    for (auto& [file, contents] : trial_.cluster.disk(StorageId{node.index}).files) {
      const std::optional<SegmentName> name = SegmentName::parse(file);
      const ByteView all = contents.bytes;
      for (size_t from = entry_header_bytes; name && from < all.size();) {
        const void* found = memmem(&all[from], all.size() - from, bytes.data(), bytes.size());
        if (found == nullptr) {
          break;
        }
        const size_t start = static_cast<const std::byte*>(found) - all.data();
        const size_t header = start - entry_header_bytes;
        if (const auto entry = decode_entry(all.subspan(header), header, name->salt);
            entry && entry->id == blob.id) {
          contents.bytes[start + bytes.size() - 1] ^= std::byte{1};
        }
        from = start + 1;
      }
    }
  }
}

Loss::Pages Loss::pages_of(TriggerId trigger) {
  for (; indexed_pages_ < trial_.ledger.pages().size(); ++indexed_pages_) {
    const BlobRef& ref = trial_.ledger.pages()[indexed_pages_].ref;
    const Page page = parse_page(ref, *trial_.copies.find(ref)).value();
    page.for_each_entry([&](const Accepted& entry) { pages_[entry.trigger].accepted = page.header.number; },
                        [&](const Saved& entry) { pages_[entry.trigger].saved = page.header.number; });
  }
  return pages_.at(trigger);
}

bool Loss::has_both_pages(TriggerId trigger) {
  const Pages pages = pages_of(trigger);
  return pages.saved && !lost_pages_.contains(pages.accepted) && !lost_pages_.contains(*pages.saved);
}

bool Loss::had_its_packs(TriggerId trigger, Duration at) const {
  return std::ranges::none_of(trial_.ledger.find(trigger)->packs, [&](const PackRef& pack) {
    const auto lost = lost_packs_.find(pack.blob.id);
    return lost != lost_packs_.end() && lost->second <= at;
  });
}

void Loss::settle() {
  trial_.faults.heal();
  const auto is_answered = [this] {
    return std::ranges::all_of(trial_.senders, &Sender::idle) && trial_.answers.open_commands() == 0 &&
           trial_.reader.idle();
  };
  if (trial_.await("every answer", is_answered, 60s) && takes_a_new_run()) {
    if (disks_lost_at_) {
      note_what_no_disk_has();
    }
    check_dropped();
    if (answers_retries()) {
      check_said_damaged();
      reads_what_is_left();
    }
  }
  for (const auto& [id, trigger] : trial_.ledger.triggers()) {
    if (trigger.saved_at) {
      trial_.gaps.check(trigger);
    }
  }
}

/// Whether one of these pages is lost, and a later one of them begins an epoch.
bool Loss::is_hidden_from_a_new_leader(Range<PageNumber> pages) const {
  const auto lost = lost_pages_.lower_bound(pages.begin);
  return lost != lost_pages_.end() && std::ranges::any_of(trial_.ledger.pages(), [&](const LoggedPage& page) {
           return page.is_opening && *lost < page.header.number && page.header.number < pages.end;
         });
}

/// A running leader knows its triggers. A new one gives up those whose decision or record a hole may hold.
void Loss::check_dropped() {
  for (const auto& [id, stopped_in] : trial_.answers.dropped()) {
    if (const LoggedTrigger* trigger = trial_.ledger.find(id)) {  // Otherwise a salvage has taken it.
      trial_.findings.require(!trigger->saved_at, "never dropped", "{} is saved after its run has stopped",
                              name_of(id));
      trial_.findings.require(is_hidden_from_a_new_leader({pages_of(id).accepted, stopped_in + 1}),
                              "never dropped", "{} is given up, though no leader lacked a page since its own",
                              name_of(id));
    }
  }
}

void Loss::note_what_no_disk_has() {
  std::set<BlobId> left;
  // A leader looks in the archive only for the pages that the log calls archived.
  const LogState& state = trial_.ledger.state();
  for (const auto& [id, blob] : trial_.cluster.archive->both[0].blobs) {
    if (blob.name.label.kind == BlobKind::pack || blob.name.label.page < state.first_page ||
        state.archived_pages.contains(blob.name.label.page)) {
      left.insert(id);
    }
  }
  for (const Node& node : trial_.config.nodes_of(Role::storage)) {
    for (const auto& [file, contents] : trial_.cluster.disk(StorageId{node.index}).files) {
      std::ranges::copy_if(blobs_in(file, contents), std::inserter(left, left.end()), [&](const BlobId& id) {
        return !trial_.copies.has_refused(StorageId{node.index}, id);
      });
    }
  }
  for (const LoggedPage& page : trial_.ledger.pages()) {
    if (!left.contains(page.ref.id)) {
      lost_pages_.insert(page.header.number);
      trial_.gaps.note_page_lost(page.header.number, *disks_lost_at_);
    }
  }
  for (const auto& [id, trigger] : trial_.ledger.triggers()) {
    for (const PackRef& pack : trigger.packs) {
      if (!left.contains(pack.blob.id)) {
        lost_packs_[pack.blob.id] = 0ns;
      }
    }
  }
}

void Loss::check_said_damaged() {
  for (const auto& [id, said_at] : trial_.answers.said_damaged()) {
    trial_.findings.require(trial_.ledger.find(id) == nullptr || !had_its_packs(id, said_at), "answers",
                            "{} is said to be incomplete, while its packs are there", name_of(id));
  }
}

bool Loss::carry_out(Action action) {
  trial_.command(action);
  return trial_.await("a command", [this] { return trial_.answers.open_commands() == 0; }, 60s);
}

bool Loss::takes_a_new_run() {
  const auto stop = [this] { return carry_out(SetPhase{trial_.ledger.state().run, RunPhase::stopped}); };
  const Attempt* probe = nullptr;
  const auto is_saved = [&] {
    if (probe == nullptr || probe->refusal || probe->is_unknown) {
      const DetectorTime now = trial_.cluster.world(trial_.node(Role::readout, 0)).clock();
      probe = &trial_.submit({.key = "after the loss", .t = now, .before = 1ms, .selector = AllModules{}});
    }
    return probe->complete.has_value();
  };
  return stop() && carry_out(StartRun{next_run(trial_.ledger.state())}) &&
         trial_.await("a new trigger to be saved", is_saved) && stop();
}

bool Loss::answers_retries() {
  std::vector<std::pair<TriggerId, const Attempt*>> retries;
  for (const auto& [id, trigger] : trial_.ledger.triggers()) {
    retries.emplace_back(id, &trial_.submit(trigger.accepted.decision));
  }
  // One search of the log takes them all, unless its limit is shrunk.
  const size_t more_searches =
      retries.size() / SmallLimits::value_of("decisions of a search").value_or(SIZE_MAX);
  const Duration patience = 60s + static_cast<int64_t>(more_searches) * 150ms;
  if (!trial_.await("the retries", [this] { return trial_.senders.front().idle(); }, patience)) {
    return false;
  }
  const auto is_damaged = [this](const auto& entry) {
    return !had_its_packs(entry.first, trial_.loop.elapsed());
  };
  const bool has_too_many_damaged = std::cmp_greater(
      std::ranges::count_if(trial_.ledger.triggers(), is_damaged), DamagedRecords::most_exact_ranges);
  for (const auto& [id, retry] : retries) {
    // A dump that a salvage left open has been given up meanwhile, which the ledger has checked.
    if (trial_.ledger.find(id) == nullptr && retry->decision.dump) {
      trial_.findings.require(retry->is_unknown, "holes", "{} is given up, and a retry is not told so",
                              name_of(id));
      continue;
    }
    const bool is_among_too_many_damaged =
        has_too_many_damaged && !trial_.ledger.state().damaged.has(id).has_value();
    trial_.findings.require(!retry->is_unknown || !has_both_pages(id) || is_among_too_many_damaged, "holes",
                            "a retry of {} ends in unknown, though its pages are there", name_of(id));
    const Pages pages = pages_of(id);
    trial_.findings.require(pages.saved || lost_pages_.lower_bound(pages.accepted) != lost_pages_.end(),
                            "holes", "{} is given up, though no page since its own is lost", name_of(id));
  }
  return true;
}

void Loss::reads_what_is_left() {
  trial_.records.begin_pass();
  trial_.reader.read(RunNumber{1}, {}, *this);
  if (!trial_.await(
          "all records to be read", [this] { return trial_.reader.idle(); }, 60s) ||
      !trial_.findings.require(!trial_.reader.error(), "holes", "reading fails: {}",
                               trial_.reader.error().value_or(Error{}).message)) {
    return;
  }
  for (const auto& [id, trigger] : trial_.ledger.triggers()) {
    if (!is_released(trial_.ledger.state(), run_of(id))) {
      check_read(id);
    }
  }
}

void Loss::check_read(TriggerId trigger) {
  const Losses& named = named_[run_of(trigger)];
  const bool is_read = read_.contains(trigger);
  const std::string name = name_of(trigger);
  Findings& findings = trial_.findings;
  findings.require(is_read || !has_both_pages(trigger), "holes", "{} is not read, though its pages are there",
                   name);
  findings.require(is_read != named.records.contains(number_of(trigger)), "holes", "{} is {}", name,
                   is_read ? "both read and named as lost" : "neither read nor named as lost");
  if (is_read) {
    findings.require(read_[trigger] == named.damaged.contains(number_of(trigger)), "holes",
                     "the lost samples of {} and the reader's list disagree", name);
    findings.require(!read_[trigger] || !had_its_packs(trigger, trial_.loop.elapsed()), "holes",
                     "{} lacks samples without cause", name);
  }
}

void Loss::begin_record(const Record& record) {
  read_[record.accepted.trigger] = has_lost_samples(record);
  for (const Gap& gap : record.missing) {
    if (gap.reason == GapReason::lost) {
      damaged_links_.add({gap.link, gap.link + 1});
    }
  }
  trial_.records.begin_damaged_record(record);
}

void Loss::on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) {
  trial_.records.on_samples(record, link, range, samples);
}

void Loss::end_record(const Record& record) {
  trial_.records.end_record(record);
}

namespace {

/// A page whose number is a multiple of 8 holds the names of others.
void lose_some_pages(SimRandom& random, Loss& loss) {
  const Range<PageNumber> losable = loss.losable_pages();
  const uint64_t reach = random.one_of<uint64_t>({3, 20, losable.size()});
  const uint64_t multiple = random.one_of<uint64_t>({1, 1, 8, 64});
  const uint64_t last =
      (losable.end.value - 1 - random.below(std::min(reach, losable.size()))) / multiple * multiple;
  const auto count = random.one_of<uint64_t>({1, 1, 2, 5, 30});
  for (uint64_t number = last; number > 0 && last - number < count; --number) {
    loss.lose_page(PageNumber{number});
  }
}

}  // namespace

void run_random_losses(Trial& trial) {
  SimRandom& random = trial.loop.random();
  Loss loss(trial);
  Traffic traffic = random_traffic(random, trial.config.detector);
  traffic.read_every = 0s;
  {
    const Workload workload(trial, traffic);
    for (int64_t rounds = random.between(1, 4); rounds > 0; --rounds) {
      trial.run_for(random.between(100ms, 2s));
      lose_some_pages(random, loss);
      if (const LoggedTrigger& trigger = random.pick(trial.ledger.triggers()).second;
          !trigger.packs.empty()) {
        loss.lose_pack(random.pick(trigger.packs).blob);
      }
      for (const Node& node : trial.config.nodes_of(Role::trigger)) {
        if (random.chance(0.7)) {
          trial.faults.crash(node, random.between(10ms, 1s));
        }
      }
    }
    trial.run_for(1s);
  }
  loss.settle();
}

}  // namespace pluck::sim
