#include "archiver/folder_watch.h"

#include <spdlog/spdlog.h>

namespace pluck {
namespace {

constexpr Duration look_every = 5s;
constexpr Duration look_in_trouble_every = 1s;

}  // namespace

void FolderWatch::step(Instant now) {
  if (std::optional<TaskResult> result = look_ ? poll(now) : std::nullopt) {
    if (result->error != last().error) {
      spdlog::warn("{}", result->error.value_or("the folders can be used again"));
    }
    look_.reset();
    due_ = now + (result->error ? look_in_trouble_every : look_every);
    last_ = std::move(result);
    last_marks_ = marks_;
  }
  if (!look_ && (now >= due_ || marks_ != orders_.folders || may_mark_ != orders_.mark)) {
    marks_ = orders_.folders;
    may_mark_ = orders_.mark;
    due_ = now + archive_patience;
    look_ = work_.start({marks_, CheckFolders{may_mark_}});
  }
}

std::optional<TaskResult> FolderWatch::poll(Instant now) {
  while (std::optional<TaskNews> news = look_->next_news()) {
    if (auto* result = std::get_if<TaskResult>(&*news)) {
      return std::move(*result);
    }
  }
  if (now < due_) {
    return std::nullopt;
  }
  return TaskResult{.error = fmt::format("{} or {} hangs: a look at them has taken over {:g} s",
                                         config_.archive.dirs.at(0).native(),
                                         config_.archive.dirs.at(1).native(), seconds(archive_patience))};
}

}  // namespace pluck
