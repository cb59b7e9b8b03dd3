#pragma once

#include "dump/dump_source.h"
#include "net/world.h"
#include "readout/rescuer.h"
#include "readout/reuse_mark.h"

namespace pluck {

/// Gives the writer of dumps this node's links and claims.
class ServedDumps final : public DumpSource {
 public:
  ServedDumps(const World& world, ServedLinks& links, Claims& claims, Rescuer& rescuer, Passes& passes,
              ReuseMark& mark)
      : world_(world), links_(links), claims_(claims), rescuer_(rescuer), passes_(passes), mark_(mark) {}

  DetectorTime clock() const override { return links_.clock(world_.clock()); }
  Ring ring_of(LinkId link) override { return find(link).ring; }
  LinkView view_of(LinkId link, SampleRange range) override {
    return find(link).hold.view(ring_of(link), range);
  }
  SampleIndex answerable(LinkId link) override { return find(link).answerable(); }
  std::byte* read(LinkId link, SampleRange range, std::byte* out, std::vector<Gap>& gaps) override {
    return find(link).read(range, out, gaps);
  }
  std::optional<Gap> leading_gap(LinkId link, SampleRange range) override {
    return find(link).leading_gap(range);
  }
  SampleSet repeated() const override { return passes_.repeated(); }
  std::optional<SampleSet> spent_by_earlier_rings() const override {
    return passes_.spent_by_earlier_rings();
  }
  void add_from_earlier_rings(const SampleSet& times) override { passes_.add_from_earlier_rings(times); }
  void claim(const std::map<LinkId, SampleSet>& samples) override {
    if (claims_.claim_for_dumps(samples)) {
      mark_.follow_claims();
      rescuer_.review(claims_.keep(), world_.now(), clock());
    }
  }

 private:
  ServedLink& find(LinkId link) {
    const std::span<ServedLink> found = links_.find({link, link + 1});
    PLUCK_CHECK(!found.empty());
    return found.front();
  }

  const World& world_;
  ServedLinks& links_;
  Claims& claims_;
  Rescuer& rescuer_;
  Passes& passes_;
  ReuseMark& mark_;
};

}  // namespace pluck
