// Lineages against a tree of histories that is kept whole.
#include "format/lineage.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace pluck {
namespace {

constexpr uint64_t era_pages = 10;

LogPlace page(uint64_t number) {
  return {Epoch{1}, PageNumber{number}};
}

/// Each era leaves an earlier one at one of its pages. Pages are numbered along their history.
struct Tree {
  struct Branch {
    size_t parent = 0;
    uint64_t after = 0;
    Lineage lineage;
  };

  static Tree draw() {
    Tree tree;
    tree.branches.emplace_back().lineage.begin({.id = EraId{1}});
    for (size_t left = *rc::gen::inRange<size_t>(1, 60); left > 0; --left) {
      const size_t count = tree.branches.size();
      const size_t parent = *rc::gen::inRange(0, 5) > 0 ? count - 1 : *rc::gen::inRange<size_t>(0, count);
      Branch branch{parent, tree.branches[parent].after + *rc::gen::inRange<uint64_t>(1, era_pages + 1),
                    tree.branches[parent].lineage};
      branch.lineage.begin({.id = EraId{count + 1}, .after = page(branch.after)});
      tree.branches.push_back(branch);
    }
    return tree;
  }

  size_t any() const { return *rc::gen::inRange<size_t>(0, branches.size()); }
  LogPosition at(size_t branch, uint64_t offset) const {
    return branches[branch].lineage.position(page(branches[branch].after + offset));
  }
  /// Whether that page of `branch` lies on the way to the last page of `head`.
  bool leads_to(size_t branch, uint64_t offset, size_t head) const {
    uint64_t last = UINT64_MAX;
    for (; head > branch; head = branches[head].parent) {
      last = branches[head].after;
    }
    return head == branch && branches[branch].after + offset <= last;
  }

  std::vector<Branch> branches;
};

RC_GTEST_PROP(Lineage, ExplainsExactlyTheWaysToItsHeadAndToThoseGivenUp, ()) {
  const Tree tree = Tree::draw();
  const size_t own = tree.any();
  const size_t first = tree.any();
  const size_t second = tree.any();
  // The second is given up by the first, and so by whoever gives up that.
  Lineage other = tree.branches[first].lineage;
  other.give_up(tree.at(second, era_pages), tree.branches[second].lineage);
  Lineage lineage = tree.branches[own].lineage;
  lineage.give_up(tree.at(first, era_pages), other);
  for (size_t branch = 0; branch < tree.branches.size(); ++branch) {
    for (uint64_t offset = 1; offset <= era_pages; ++offset) {
      const bool is_own = tree.leads_to(branch, offset, own);
      RC_ASSERT(lineage.includes(tree.at(branch, offset)) == is_own);
      RC_ASSERT(lineage.explains(tree.at(branch, offset)) ==
                (is_own || tree.leads_to(branch, offset, first) || tree.leads_to(branch, offset, second)));
    }
    RC_ASSERT(lineage.explains(tree.at(branch, era_pages + 1)) == (branch == own));
  }
}

RC_GTEST_PROP(Lineage, LearnsNothingButItsOwnPast, ()) {
  const Tree tree = Tree::draw();
  const size_t own = tree.any();
  const Lineage& whole = tree.branches[own].lineage;
  Lineage learnt = whole.recent();
  RC_ASSERT(learnt.eras.size() <= max_eras);
  for (size_t other = 0; other < tree.branches.size(); ++other) {
    Lineage source = tree.branches[other].lineage;
    if (!tree.leads_to(other, 0, own)) {
      source.give_up(tree.at(own, era_pages), whole);
    }
    if (other != own) {
      learnt.learn(source);
    }
    RC_ASSERT(learnt.eras.size() <= whole.eras.size() && learnt.given_up.empty());
    RC_ASSERT(std::equal(learnt.eras.rbegin(), learnt.eras.rend(), whole.eras.rbegin()));
  }
  learnt.learn(whole);
  RC_ASSERT(learnt == whole);
}

}  // namespace
}  // namespace pluck
