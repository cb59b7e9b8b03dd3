#include "archiver/scrubber.h"

#include <spdlog/spdlog.h>

#include <random>

#include "format/codec.h"

namespace pluck {
namespace {

constexpr Duration between_passes = 24h;
constexpr Duration look_again_after = 10min;
constexpr Duration rest_after_failure = 10s;
/// So it reads for a tenth of the time at most, however slow the folders are.
constexpr int rest_per_work = 9;

struct ScrubCall {
  std::vector<std::string> folders;
  ClusterId cluster;
  std::optional<VolumeName> volume;  ///< Nothing asks for the list.
};

struct ScrubAnswer {
  std::vector<VolumeName> volumes;
  ScrubFindings found;
};

}  // namespace

/// The volumes of an archiver that is out go to the next.
bool ArchiveScrubber::is_own(const VolumeName& name, const ArchiveOrders& orders) const {
  const auto archivers = config_.nodes_of(Role::archiver);
  for (uint64_t turn = uint64_t{name.run.value} + name.number;; ++turn) {
    if (const Node& node = archivers[turn % archivers.size()];
        node.id == self_.id || orders.fit.contains(node.index)) {
      return node.id == self_.id;
    }
  }
}

std::vector<std::string> ArchiveScrubber::step(Instant now, const ArchiveOrders& orders, bool is_fit) {
  if (!asked_at_) {
    if (is_fit && !orders.folders.empty() && now >= rest_until_) {
      ask_next(now, orders);
    }
    return {};
  }
  if (is_fit && !worker_->line().has_news({})) {
    return {};
  }
  const Duration worked = now - *asked_at_;
  asked_at_.reset();
  const Result<Bytes> message = is_fit ? worker_->line().receive() : failure("the folders cannot be used");
  if (!message) {
    spdlog::warn("the archive's scrub is interrupted: {}", message.error().message);
    worker_.reset();
    rest_until_ = now + rest_after_failure;
    if (asked_) {
      left_.insert(left_.begin(), *asked_);
    }
    return {};
  }
  ScrubAnswer answer = decode<ScrubAnswer>(message->view()).value();
  if (asked_) {
    rest_until_ = now + std::min(rest_per_work * worked, between_passes);
    note(*asked_, answer.found, now);
  } else {
    left_ = std::move(answer.volumes);
    std::ranges::shuffle(left_, std::mt19937(std::random_device()()));
    next_pass_ = now + between_passes;
  }
  return std::move(answer.found.mended);
}

void ArchiveScrubber::ask_next(Instant now, const ArchiveOrders& orders) {
  while (!left_.empty() && !is_own(left_.back(), orders)) {
    left_.pop_back();
  }
  const auto due =
      std::ranges::find_if(faults_, [&](const auto& fault) { return now >= fault.second.look_again; });
  // Faults take turns with the pass, so that many of them cannot hold it up.
  if (due != faults_.end() && (left_.empty() || !asked_ || !faults_.contains(*asked_))) {
    left_.push_back(due->first);
  }
  if (left_.empty() && now < next_pass_) {
    worker_.reset();
    return;
  }
  if (!worker_) {
    auto started =
        WorkerProcess::spawn(scrub_worker_command, scrub_worker_command, WorkerProcess::Log::shared);
    if (!started) {
      rest_until_ = now + rest_after_failure;
      return;
    }
    worker_ = std::move(*started);
  }
  asked_.reset();
  if (!left_.empty()) {
    asked_ = left_.back();
    left_.pop_back();
  }
  asked_at_ = now;
  const ScrubCall call{
      {config_.archive.dirs.begin(), config_.archive.dirs.end()}, orders.as_of.cluster, asked_};
  std::ignore = worker_->line().send(encode(call, newest_version).view());
}

void ArchiveScrubber::note(const VolumeName& name, const ScrubFindings& found, Instant now) {
  if (found.damaged.empty() && found.missing.empty()) {
    faults_.erase(name);
    return;
  }
  Fault& fault = faults_[name];
  fault = {found, !found.damaged.empty() || found.missing == fault.found.missing, now + look_again_after};
}

std::optional<std::string> ArchiveScrubber::alarm() const {
  const auto is_sure = [](const auto& fault) { return fault.second.is_sure; };
  const auto first = std::ranges::find_if(faults_, is_sure);
  if (first == faults_.end()) {
    return std::nullopt;
  }
  const ScrubFindings& found = first->second.found;
  const auto count = std::ranges::count_if(faults_, is_sure);
  return fmt::format("{}; see `pluck archive --run {}`{}",
                     found.damaged.empty() ? found.missing.front() + " is missing" : found.damaged.front(),
                     first->first.run, count > 1 ? fmt::format(". {} volumes have faults", count) : "");
}

Result<> serve_scrubber() {
  const Result<WorkerLine> line = WorkerLine::to_parent();
  PLUCK_TRY(line);
  while (const Result<Bytes> message = line->receive()) {
    const ScrubCall call = decode<ScrubCall>(message->view()).value();
    const Folders archives{call.folders.at(0), call.folders.at(1)};
    ScrubAnswer answer;
    if (call.volume) {
      answer.found = scrub_volume(archives, *call.volume);
    } else {
      PLUCK_TRY(volumes_to_scrub(archives, call.cluster).map([&](auto names) {
        answer.volumes = std::move(names);
      }));
    }
    PLUCK_TRY(line->send(encode(answer, newest_version).view()));
  }
  return {};
}

}  // namespace pluck
