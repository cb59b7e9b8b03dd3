#include "export/sample_plan.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>

namespace pluck {

struct SamplePlan::OpenStrip {
  uint32_t number = 0;
  absl::flat_hash_set<uint32_t> packs;
};

void SamplePlan::add(const Record& record) {
  excerpt_ = record.excerpt;
  for (const ModuleId module : record.accepted.modules) {
    if (!excerpt_.links_of(module, detector_).empty()) {
      uses_.push_back({module, static_cast<uint32_t>(members_.size())});
    }
  }
  Member& member = members_.emplace_back(Member{.trigger = record.accepted.trigger,
                                                .samples = detector_.samples_in(record.stretch()),
                                                .missing = record.missing,
                                                .dump = record.dump});
  for (const PackRef& pack : record.packs) {
    const auto [entry, is_new] = pack_numbers_.try_emplace(pack.blob.id, packs_.size());
    if (is_new) {
      packs_.push_back(pack);
    }
    member.packs.push_back(entry->second);
  }
}

void SamplePlan::join() {
  std::vector<uint32_t> by_time(uses_.size());
  std::iota(by_time.begin(), by_time.end(), 0);
  std::ranges::sort(by_time, {}, [&](uint32_t use) {
    return std::tuple(uses_[use].module, members_[uses_[use].member].samples.begin, use);
  });
  std::vector<OpenStrip> open;
  for (const uint32_t use : by_time) {
    join(uses_[use], open);
  }
}

void SamplePlan::join(Use& use, std::vector<OpenStrip>& open) {
  const Member& member = members_[use.member];
  if (member.dump) {
    use.strip = strips_.size();
    strips_.push_back({use.module, member.samples, {use.member}});
    return;
  }
  std::erase_if(open, [&](const OpenStrip& each) {
    return strips_[each.number].module != use.module ||
           strips_[each.number].samples.end <= member.samples.begin;
  });
  // What has no pack has no sample that could clash.
  auto found = std::ranges::find_if(open, [&](const OpenStrip& each) {
    return each.packs.empty() || member.packs.empty() ||
           std::ranges::any_of(member.packs, [&](uint32_t pack) { return each.packs.contains(pack); });
  });
  if (found == open.end()) {
    found = open.insert(found, {static_cast<uint32_t>(strips_.size())});
    strips_.push_back({use.module, member.samples});
  }
  found->packs.insert(member.packs.begin(), member.packs.end());
  use.strip = found->number;
  Strip& strip = strips_[use.strip];
  strip.samples.end = std::max(strip.samples.end, member.samples.end);
  strip.members.push_back(use.member);
}

void SamplePlan::lay_out(absl::FunctionRef<void(const Place&)> visit) {
  PLUCK_CHECK(strips_.empty());
  join();
  uint64_t rows = 0;
  for (const Use& use : uses_) {
    const Member& member = members_[use.member];
    Strip& strip = strips_[use.strip];
    const LinkRuns runs = excerpt_.links_of(use.module, detector_);
    const uint64_t stride = strip.samples.size();
    if (!strip.row) {
      strip.row = std::exchange(rows, rows + count_links(runs) * stride);
      order_.push_back(use.strip);
    }
    uint64_t row = *strip.row + (member.samples.begin - strip.samples.begin);
    for (const LinkRange links : runs) {
      visit({number_of(member.trigger), links, member.samples, row, stride});
      row += links.size() * stride;
    }
  }
}

std::vector<Gap> SamplePlan::missing_in(const Strip& strip) const {
  std::vector<Gap> missing;
  if (std::ranges::all_of(strip.members, [&](uint32_t member) { return members_[member].missing.empty(); })) {
    return missing;
  }
  const LinkRange links = detector_.links_of(strip.module);
  for (LinkId link = links.begin; link < links.end; ++link) {
    SampleSet lacking{{strip.samples}};
    for (const uint32_t number : strip.members) {
      const Member& member = members_[number];
      for (const SampleRange span :
           spans_between(member.samples, std::ranges::equal_range(member.missing, link, {}, &Gap::link))) {
        lacking.remove(span);
      }
    }
    for (const SampleRange range : lacking.ranges) {
      missing.push_back({link, range});
    }
  }
  return missing;
}

Record SamplePlan::strip(size_t number) const {
  const Strip& strip = strips_[order_.at(number)];
  Record record{.accepted = {.trigger = members_[strip.members.front()].trigger, .modules = {strip.module}},
                .saved = true,
                .missing = missing_in(strip),
                .excerpt = {excerpt_.links},
                .dump = members_[strip.members.front()].dump};
  record.accepted.decision.t = detector_.time_of(strip.samples.begin);
  record.accepted.decision.after = detector_.sample_period * strip.samples.size();
  PackNumbers packs;
  for (const uint32_t member : strip.members) {
    packs.insert(packs.end(), members_[member].packs.begin(), members_[member].packs.end());
  }
  std::ranges::sort(packs);
  packs.erase(std::unique(packs.begin(), packs.end()), packs.end());
  for (const uint32_t pack : packs) {
    record.packs.push_back(packs_[pack]);
  }
  return record;
}

}  // namespace pluck
