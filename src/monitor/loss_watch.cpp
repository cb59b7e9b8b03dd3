#include "monitor/loss_watch.h"

#include <fmt/ranges.h>

#include "client/known_losses.h"
#include "client/run_watch.h"
#include "client/single_copies.h"
#include "core/wording.h"
#include "output/text.h"

namespace pluck {
namespace {

using Clock = std::chrono::steady_clock;

/// Half of what one node's scrub reads. The burst lets a small cluster be checked at once.
constexpr double bytes_per_second = 16 << 20;
constexpr uint64_t burst_bytes = 128U << 20;
constexpr Duration publish_every = 1s;
constexpr Duration pause_before_repeat = 10s;
constexpr Duration patience = 5s;
constexpr size_t max_named = 8;

struct Stopped {};

}  // namespace

LossWatch::LossWatch(const Config& config)
    : config_(config), thread_([this](const std::stop_token& stop) { watch(stop); }) {}

void LossWatch::add(const ClusterStatus& status) {
  const LogState* const state = log_state(status);
  const std::optional<Lineage> history_before = history_;
  if (status.leader && state != nullptr) {
    history_ = state->lineage;
  } else if (status.trigger && status.trigger->unknown_end) {
    history_.reset();
  }
  if (state == nullptr) {
    return;
  }
  std::vector<std::optional<double>> signs;
  for (const Node& node : config_.nodes_of(Role::storage)) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    for (const std::string_view name : {"start_time_seconds", "damaged_blobs_total"}) {
      signs.push_back(report && report->ready ? find_metric(*report, name) : std::nullopt);
    }
    signs.emplace_back(is_drained(status, node));
  }
  const bool has_released = std::exchange(last_released_, state->released) != state->released;
  const std::lock_guard lock(mutex_);
  if (std::exchange(last_signs_, signs) != signs || history_ != history_before ||
      (has_released && !findings_.runs().empty())) {
    is_due_ = true;
    changed_.notify_all();
  }
}

void LossWatch::watch(const std::stop_token& stop) {
  bool must_repeat = false;
  while (!stop.stop_requested()) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, stop, pause_before_repeat, [this] { return is_due_; });
      if (!std::exchange(is_due_, false) && !must_repeat) {
        continue;
      }
    }
    const Result<std::unique_ptr<Client>> client = Client::connect(config_, patience);
    must_repeat = true;
    try {
      if (client) {
        (*client)->while_waiting([&] { stop.stop_requested() ? throw Stopped{} : void(); });
        must_repeat = !audit(**client);
      }
    } catch (const Stopped&) {
      return;
    }
  }
}

bool LossWatch::audit(Client& client) {
  Result<Head> head = client.readable_head();
  if (!head || !is_placed(head->place)) {
    return false;
  }
  LossAudit audit(client.stored_blobs(), *head);
  const Instant began = Clock::now();
  for (bool is_over = false; !is_over;) {
    const Instant publish_at = Clock::now() + publish_every;
    client.work_until([&] {
      is_over =
          audit.poll(burst_bytes + static_cast<uint64_t>(bytes_per_second * seconds(Clock::now() - began)));
      return is_over || Clock::now() >= publish_at;
    });
    // The packs may be gone because they have been released or archived meanwhile.
    if (!audit.findings().runs().empty()) {
      const Result<Head> now = client.head();
      if (!now || !now->state.lineage.includes(head->state.lineage.position(head->place))) {
        return false;
      }
      audit.catch_up(now->state);
    }
    publish(audit.findings(), *head, is_over && audit.is_conclusive());
  }
  return audit.is_conclusive() && audit.findings().runs().empty();
}

/// Earlier findings about the same history stand until a whole audit replaces them.
void LossWatch::publish(const LossAudit::Findings& findings, const Head& head, bool is_whole) {
  const LogState& state = head.state;
  const std::lock_guard lock(mutex_);
  if (is_whole || !state.lineage.includes(audited_)) {
    findings_ = {};
  }
  audited_ = state.lineage.position(head.place);
  findings_.pages.add(findings.pages);
  findings_.runs_of_pages.add(findings.runs_of_pages);
  for (const auto& [volume, count] : findings.packs) {
    findings_.packs[volume] = std::max(findings_.packs[volume], count);
  }
  for (const auto& [volume, triggers] : findings.records) {
    findings_.records[volume].add(triggers);
  }
  findings_.excuse(state);
  LostRecords next{.audited = audited_, .replaces = is_whole || (records_ && records_->replaces)};
  for (const auto& [volume, triggers] : findings_.records) {
    next.triggers.add(triggers);
  }
  if (!records_ || records_->triggers != next.triggers || records_->replaces != next.replaces ||
      records_->audited.era != audited_.era) {
    records_ = std::make_shared<LostRecords>(std::move(next));
  }
}

std::shared_ptr<const LostRecords> LossWatch::records() const {
  const std::lock_guard lock(mutex_);
  return records_;
}

std::vector<std::string> LossWatch::alarms() const {
  const std::lock_guard lock(mutex_);
  if (findings_.runs().empty() || !history_ || !history_->includes(audited_)) {
    return {};
  }
  std::map<RunNumber, uint64_t> packs;
  for (const auto& [volume, count] : findings_.packs) {
    packs[run_of(volume)] += count;
  }
  std::vector<std::string> lost;
  lost.reserve(packs.size() + 1);
  for (const auto& [run, count] : packs) {
    lost.push_back(fmt::format("{} of run {}", counted(count, "pack"), run));
  }
  if (!findings_.pages.empty()) {
    lost.insert(lost.begin(), "log page " + some_of(range_names(findings_.pages), max_named));
  }
  return {fmt::format("{}{} is lost: no storage node has a copy of {}", loss_alarm_opening,
                      some_of(range_names(findings_.runs()), max_named), some_of(lost, max_named))};
}

}  // namespace pluck
