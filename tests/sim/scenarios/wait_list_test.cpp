// A trigger node that starts reads only the pages of the triggers that wait, and must find them all (T2, R6).
#include "core/limit.h"
#include "sim/loss.h"
#include "sim/scenarios/scenario.h"
#include "trigger/model/key_index.h"

namespace pluck::sim {
namespace {

Config with_format(Config config, FormatVersion format) {
  config.format = format;
  config.source.text = fmt::format("[cluster]\nformat = {}\n", format);
  return config;
}

Config waiting_config() {
  Config config = folded_config();
  config.simulation.seed = 3;
  config.buffer = 2s;
  return config;
}

/// Its list is as fine as can be, and its clients pace a few retries.
size_t with_fine_list(const Limit& limit) {
  return limit.name == "pages that a wait list skips" || limit.name == "decisions that are sent again at once"
             ? std::max<size_t>(limit.least, 2)
             : limit.usual;
}

/// The catalog leads to other pages through it, so its loss costs those too.
bool holds_names(PageNumber page) {
  return page.value % 8 == 0;
}

class WaitLists : public Scenario {
 protected:
  void SetUp() override { Limit::shrink = with_fine_list; }
  void TearDown() override {
    loss_ ? loss_->settle() : trial_->settle();
    EXPECT_THAT(trial_->findings.all(), testing::IsEmpty());
    Limit::shrink = nullptr;
  }

  /// With saved triggers between those that wait for the first node.
  Trial& begin_waiting(Config config = waiting_config()) {
    trial_ = &begin(std::move(config));
    while (waiters_.size() < 24) {
      waiters_.push_back(&accepted(trial_->submit(decision(module(0), 6s))));
      write_pages(4);
    }
    trial_->faults.isolate(trial_->node(Role::readout, 0).id, 1h);
    write_pages(20);
    trial_->run_for(10s);
    write_pages(20);
    trial_->run_for(key_retention(trial_->config));
    write_pages(4);
    EXPECT_THAT(waiters_, testing::Each(testing::Property(&Attempt::is_open, true)));
    return *trial_;
  }
  void write_pages(int count) {
    for (; count > 0; --count) {
      answered(trial_->submit(decision(module(3), 0s, 1ms)));
    }
  }
  void start_trigger_nodes_afresh() {
    const Epoch epoch = trial_->office().epoch;
    for (const Node& node : trial_->config.nodes_of(Role::trigger)) {
      trial_->faults.crash(node, 50ms);
    }
    trial_->await("a takeover", [&] { return trial_->ledger.pages().back().header.epoch > epoch; });
  }
  void expect_all_complete_once_it_is_back() {
    trial_->faults.heal();
    for (const Attempt* waiter : waiters_) {
      EXPECT_EQ(answered(*waiter, 60s).complete, true);
    }
  }

  std::vector<const Attempt*> waiters_;
  std::optional<Loss> loss_;

 private:
  Trial* trial_ = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, WaitLists, testing::Range<uint64_t>(1, 3), testing::PrintToStringParamName());

TEST_P(WaitLists, AreRightWhenTheFormatIsRaisedDuringTheWait) {
  Trial& trial = begin_waiting(with_format(waiting_config(), 5));
  if (GetParam() % 2 == 0) {
    start_trigger_nodes_afresh();
  }
  EXPECT_FALSE(trial.ledger.state().wait_list);
  trial.formats.allow(6);
  carry_out(Reconfigure{checksum_of(trial.config.source), configured_by(with_format(trial.config, 6))});
  write_pages(4);
  EXPECT_TRUE(trial.ledger.state().wait_list);
  start_trigger_nodes_afresh();
  trial.run_for(5s);
  expect_all_complete_once_it_is_back();
}

TEST_P(WaitLists, LoseNothingIfTheHostReturnsAmidThePacedRetries) {
  Trial& trial = begin_waiting();
  for (int count = 0; count < 2; ++count) {
    start_trigger_nodes_afresh();
    trial.run_for(trial.loop.random().between(0ms, 600ms));
  }
  expect_all_complete_once_it_is_back();
}

TEST_P(WaitLists, CostOnlyTheWaitersOfALostPage) {
  Trial& trial = begin_waiting();
  loss_.emplace(trial);
  const auto page_of = [&](const Attempt* waiter) { return loss_->pages_of(*waiter->trigger).accepted; };
  const Attempt* unlucky = nullptr;
  while (unlucky == nullptr || holds_names(page_of(unlucky))) {
    unlucky = trial.loop.random().pick(waiters_);
  }
  std::erase(waiters_, unlucky);
  loss_->lose_page(page_of(unlucky));
  for (int count = 0; count < 2; ++count) {
    start_trigger_nodes_afresh();
    write_pages(4);
  }
  EXPECT_TRUE(answered(*unlucky).is_unknown);
  expect_all_complete_once_it_is_back();
}

TEST_P(WaitLists, CostNoWaiterForALostPageOfOthers) {
  Trial& trial = begin_waiting();
  loss_.emplace(trial);
  std::set<PageNumber> own;
  for (const Attempt* waiter : waiters_) {
    own.insert(loss_->pages_of(*waiter->trigger).accepted);
    for (const auto& [page, entry] : trial.ledger.find(*waiter->trigger)->interim) {
      own.insert(page);
    }
  }
  for (int count = 0; count < 3;) {
    const PageNumber page{static_cast<uint64_t>(
        trial.loop.random().between(static_cast<int64_t>(own.begin()->value),
                                    static_cast<int64_t>(loss_->losable_pages().end.value) - 4))};
    if (!own.contains(page) && !holds_names(page)) {
      loss_->lose_page(page);
      ++count;
    }
  }
  for (int count = 0; count < 2; ++count) {
    start_trigger_nodes_afresh();
    write_pages(4);
  }
  expect_all_complete_once_it_is_back();
}

}  // namespace
}  // namespace pluck::sim
