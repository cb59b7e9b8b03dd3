#include "archiver/dealt_work.h"

#include <spdlog/spdlog.h>

#include "archiver/pack_deal.h"

namespace pluck {
namespace {

/// Each has twice the patience of the last, since the sync of a large file may show no progress for long.
constexpr int most_tries = 5;

}  // namespace

void DealtWork::begin(const WriteShare& all) {
  RangeSet<uint32_t> fit = orders_.fit;
  fit.add({self_.index, self_.index + 1});
  for (DealtShare& share : deal_packs(config_, fit, all.packs)) {
    Part& part =
        parts_.emplace_back(Part{{orders_.folders, WriteShare{all.attempt, std::move(share.packs)}}});
    part.asked = exchange_.ask(share.archiver, part.task, archive_patience);
  }
}

void DealtWork::begin(const SeeFiles& files) {
  if (!give_to_next(parts_.emplace_back(Part{{orders_.folders, files}}), self_.index)) {
    all_.error = "no other host's archiver is at work, and one must see the files";
  }
}

bool DealtWork::give_to_next(Part& part, uint32_t after) {
  const uint32_t archivers = config_.nodes_of(Role::archiver).size();
  for (uint32_t step = 1; step <= archivers; ++step) {
    const uint32_t next = (after + step) % archivers;
    if (orders_.fit.contains(next) &&
        (next != self_.index || !std::holds_alternative<SeeFiles>(part.task.what))) {
      part.asked = exchange_.ask(next, part.task, archive_patience * (1 << part.failures));
      return true;
    }
  }
  return false;
}

bool DealtWork::follow(Part& part) {
  const uint32_t archiver = part.asked->archiver;
  std::optional<TaskResult>& result = part.asked->result;
  if (!result && archiver != self_.index && !orders_.fit.contains(archiver)) {
    result = {.error = "it is no longer at work"};
  }
  if (!result) {
    return false;
  }
  if (!result->error) {
    std::ranges::move(result->files, std::back_inserter(all_.files));
    std::ranges::copy(result->lost, std::back_inserter(all_.lost));
    std::ranges::move(result->mended, std::back_inserter(all_.mended));
    return true;
  }
  std::string error =
      fmt::format("on host {}: {}", config_.nodes_of(Role::archiver)[archiver].host, *result->error);
  spdlog::warn("a part of a volume has failed {}", error);
  if (++part.failures == most_tries || !give_to_next(part, archiver)) {
    all_.error = std::move(error);
  }
  return false;
}

std::optional<TaskResult> DealtWork::poll() {
  for (auto part = parts_.begin(); part != parts_.end() && !all_.error;) {
    part = follow(*part) ? parts_.erase(part) : std::next(part);
  }
  return parts_.empty() || all_.error ? std::optional(std::move(all_)) : std::nullopt;
}

}  // namespace pluck
