#include "sim/records.h"

namespace pluck::sim {
namespace {

bool tiles(std::vector<SampleRange> parts, SampleRange whole) {
  std::ranges::sort(parts);
  for (const SampleRange part : parts) {
    if (part.empty() || part.begin != whole.begin) {
      return false;
    }
    whole.begin = part.end;
  }
  return whole.begin == whole.end;
}

bool ascend_and_are_merged(const std::vector<Gap>& gaps) {
  const auto clash = [](const Gap& a, const Gap& b) {
    return b < a || (a.link == b.link && a.range.end == b.range.begin && a.reason == b.reason);
  };
  return std::ranges::adjacent_find(gaps, clash) == gaps.end();
}

}  // namespace

void RecordChecker::begin_pass() {
  began_at_ = loop_.elapsed();
  seen_.clear();
  const auto newest =
      std::find_if(ledger_.pages().rbegin(), ledger_.pages().rend(), [](const LoggedPage& page) {
        return !page.header.contents.accepted.empty() || !page.header.contents.saved.empty();
      });
  least_head_ = newest == ledger_.pages().rend() ? PageNumber{} : newest->header.number;
}

void RecordChecker::on_head(const Head& head) {
  const auto page =
      std::ranges::find(ledger_.pages(), head.page.id, [](const LoggedPage& it) { return it.ref.id; });
  if (findings_.require(page != ledger_.pages().end(), "reads",
                        "a reader is given a head that is not committed")) {
    findings_.require(page->header.number >= least_head_, "reads",
                      "a reader is given page {} as the head, after {}", page->header.number, least_head_);
  }
}

/// A run may be released while it is read.
std::vector<Record> RecordChecker::prepare(Record record) {
  const bool is_deleted =
      has_lost_samples(record) && is_released(ledger_.state(), run_of(record.accepted.trigger));
  if (is_deleted) {
    seen_.insert(record.accepted.trigger);
    return {};
  }
  return SampleSink::prepare(std::move(record));
}

void RecordChecker::begin_damaged_record(const Record& record) {
  Record as_saved = record;
  std::erase_if(as_saved.missing, [](const Gap& gap) { return gap.reason == GapReason::lost; });
  begin_record(as_saved);
  for (const Gap& gap : record.missing) {
    if (gap.reason == GapReason::lost) {
      covered_[gap.link].push_back(gap.range);
    }
  }
}

void RecordChecker::begin_record(const Record& record) {
  const TriggerId trigger = record.accepted.trigger;
  const LoggedTrigger* logged = ledger_.find(trigger);
  findings_.require(
      logged != nullptr && logged->saved_at && logged->missing == record.missing &&
          encode(logged->accepted, newest_version).text() == encode(record.accepted, newest_version).text(),
      "never changes", "{} reads differently from how it was committed", name_of(trigger));
  findings_.require(seen_.insert(trigger).second, "one record", "{} is read twice", name_of(trigger));
  findings_.require(ascend_and_are_merged(record.missing), "exact",
                    "the gaps of {} are not in order, or not merged", name_of(trigger));
  covered_.clear();
  passes_of_.clear();
  for (const Gap& gap : record.missing) {
    covered_[gap.link].push_back(gap.range);
  }
}

void RecordChecker::on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) {
  const ClockPasses::Set passes = passes_.that_give(link, range, samples);
  if (findings_.require(!passes.empty(), "exact", "{} has wrong samples on link {}",
                        name_of(record.accepted.trigger), link) &&
      record.complete()) {
    check_pass(record, link, range, passes);
  }
  covered_[link].push_back(range);
}

void RecordChecker::check_pass(const Record& record, LinkId link, SampleRange range,
                               const ClockPasses::Set& passes) {
  ClockPasses::Set& common = passes_of_.try_emplace(link, passes).first->second;
  common = common & passes;
  findings_.require(!common.empty(), "one pass", "{} is complete, and has two passes of the clock on link {}",
                    name_of(record.accepted.trigger), link);
  for (const auto& [others, samples] : complete_[link]) {
    findings_.require(!(ClockPasses::Set{others} & passes).empty() || !samples.overlaps(range), "one pass",
                      "{} is complete, and differs from another such record on link {}",
                      name_of(record.accepted.trigger), link);
  }
  complete_[link][passes.ranges].add(range);
}

void RecordChecker::end_record(const Record& record) {
  const std::string name = name_of(record.accepted.trigger);
  const SampleRange window = config_.detector.samples_in(record.window());
  for (const ModuleId module : record.accepted.modules) {
    const LinkRange links = config_.detector.links_of(module);
    for (LinkId link = links.begin; link < links.end; ++link) {
      findings_.require(tiles(covered_[link], window), "exact",
                        "the spans and gaps of {} on link {} do not cover its window exactly once", name,
                        link);
      covered_.erase(link);
    }
  }
  findings_.require(covered_.empty(), "exact", "{} has a link that it did not ask for", name);
}

void RecordChecker::end_run(const RunInfo& run, const RecordQuery& query) {
  for (const auto& [trigger, logged] : ledger_.triggers()) {
    if (run_of(trigger) == run.number && logged.saved_at && logged.saved_at < began_at_ &&
        query.matches(logged.accepted, {})) {
      findings_.require(seen_.contains(trigger), "never changes", "{} has disappeared", name_of(trigger));
    }
  }
}

}  // namespace pluck::sim
