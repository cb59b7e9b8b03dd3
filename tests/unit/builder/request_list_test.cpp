#include "builder/request_list.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "support/sim_config.h"

namespace pluck {
namespace {

using Samples = std::map<std::pair<LinkId, SampleIndex>, int>;

SampleRange samples(int64_t begin, int64_t end) {
  return {SampleIndex{begin}, SampleIndex{end}};
}

/// Four modules of three links, with samples of four bytes.
Config make_config(uint32_t readouts, LinkLayout layout = LinkLayout::by_module) {
  return {.detector = {4, 3, 2, 1us}, .layout = layout, .nodes = sim_nodes({{Role::readout, readouts}})};
}

void count(Samples& counts, LinkRange links, const std::vector<SampleRange>& ranges) {
  for (LinkId link = links.begin; link < links.end; ++link) {
    for (const SampleRange range : ranges) {
      for (SampleIndex sample = range.begin; sample < range.end; ++sample) {
        ++counts[{link, sample}];
      }
    }
  }
}

auto cut_at(uint64_t bytes) {
  return [bytes](uint32_t /*readout*/) { return bytes; };
}

Job random_job(std::mt19937& random) {
  Job job;
  for (ModuleId module; module.value < 4; ++module) {
    SampleSet set;
    for (size_t left = random() % 4; left > 0; --left) {
      const auto begin = static_cast<int64_t>(random() % 200);
      set.add(samples(begin, begin + 1 + static_cast<int64_t>(random() % 50)));
    }
    if (!set.ranges.empty()) {
      job.wanted.push_back({module, set.ranges});
    }
  }
  return job;
}

TEST(RequestList, AsksForEachSampleOnceOfTheNodeThatHasIt) {
  constexpr uint64_t most_bytes = 100;
  std::mt19937 random(1);
  for (uint32_t round = 0; round < 240; ++round) {
    const uint32_t readouts = 1 + round / 2 % 12;
    const Config config = make_config(readouts, round % 2 == 0 ? LinkLayout::by_module : LinkLayout::striped);
    RequestList list(config);
    for (int job = 0; job < 3; ++job) {
      PackDraft draft(random_job(random), config.detector);
      Samples wanted;
      for (const ModuleRanges& module : draft.job().wanted) {
        count(wanted, config.detector.links_of(module.module), module.ranges);
      }
      Samples asked;
      for (const Request& request : list.of(draft, cut_at(most_bytes))) {
        uint64_t bytes = 0;
        for (const Piece& piece : request.pieces) {
          EXPECT_EQ(config.readout_of(piece.links.begin), request.readout);
          EXPECT_EQ(config.readout_of(piece.links.end - 1), request.readout);
          EXPECT_FALSE(draft.has_all_pieces());
          draft.defer(piece);
          count(asked, piece.links, piece.ranges);
          bytes += piece.full_bytes(config.detector);
        }
        EXPECT_EQ(request.bytes, bytes);
        EXPECT_LE(bytes, most_bytes);
      }
      EXPECT_TRUE(draft.has_all_pieces());
      ASSERT_EQ(asked, wanted);
    }
  }
}

TEST(RequestList, ANodeGetsOneRequestForAllOfItsModules) {
  const Config config = make_config(2);
  Job job;
  for (ModuleId module; module.value < 4; ++module) {
    job.wanted.push_back({module, {samples(0, 10), samples(20, 30)}});
  }
  PackDraft draft(job, config.detector);
  EXPECT_EQ(RequestList(config).of(draft, cut_at(1000)).size(), 2U);
}

TEST(RequestList, ARowThatExceedsTheSizeGoesAlone) {
  const Config config = make_config(1);
  PackDraft draft({.wanted = {{ModuleId{0}, {samples(0, 5)}}}}, config.detector);
  EXPECT_EQ(RequestList(config).of(draft, cut_at(1)).size(), 5U);
}

TEST(RequestList, AnExcludedLinkIsAGapAndIsNotAskedFor) {
  const Config config = make_config(1);
  Job job{.wanted = {{ModuleId{1}, {samples(3, 9)}}}};
  job.excluded.add({LinkId{4}, LinkId{5}});
  PackDraft draft(job, config.detector);
  std::vector<LinkRange> asked;
  for (const Request& request : RequestList(config).of(draft, cut_at(1000))) {
    for (const Piece& piece : request.pieces) {
      asked.push_back(piece.links);
      draft.add({piece}, {});
    }
  }
  EXPECT_EQ(asked, (std::vector<LinkRange>{{LinkId{3}, LinkId{4}}, {LinkId{5}, LinkId{6}}}));
  EXPECT_EQ(draft.finish().outcome.part.gaps,
            (std::vector<Gap>{{LinkId{4}, samples(3, 9), GapReason::excluded}}));
}

TEST(RequestList, AJobThatIsLimitedToSomeLinksAsksForNoOthers) {
  const Config config = make_config(1);
  Job job{.wanted = {{ModuleId{1}, {samples(3, 9)}}}};
  job.only.add({LinkId{5}, LinkId{8}});
  job.excluded.add({LinkId{4}, LinkId{5}});
  PackDraft draft(job, config.detector);
  const std::vector<Request> requests = RequestList(config).of(draft, cut_at(1000));
  ASSERT_EQ(requests.size(), 1);
  ASSERT_EQ(requests[0].pieces.size(), 1);
  EXPECT_EQ(requests[0].pieces[0].links, (LinkRange{LinkId{5}, LinkId{6}}));
  EXPECT_FALSE(draft.lacks_samples());
}

}  // namespace
}  // namespace pluck
