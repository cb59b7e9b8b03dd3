#include "link/team_work.h"

#include <spdlog/spdlog.h>

#include <thread>
#include <vector>

namespace pluck {
namespace {

/// A thread for each member but the first, from the last one down, as far as threads are to be had.
std::vector<std::jthread> share_out(Range<size_t> members, const MembersWork& work) {
  std::vector<std::jthread> threads;
  try {
    for (size_t member = members.end - 1; member > members.begin; --member) {
      threads.emplace_back([&work, member](const std::stop_token& recalled) {
        work({member, member + 1}, [&](bool /*has_more*/) { return !recalled.stop_requested(); });
      });
    }
  } catch (const std::system_error& error) {
    spdlog::warn("receiving on {} threads in place of {}: {}", threads.size() + 1, members.size(),
                 error.what());
  }
  return threads;
}

}  // namespace

void work_as_team(Range<size_t> members, const MembersWork& work, const std::stop_token& stop) {
  for (bool is_alone = true; !stop.stop_requested(); is_alone = !is_alone) {
    std::vector<std::jthread> others = is_alone ? std::vector<std::jthread>() : share_out(members, work);
    const Range<size_t> own{members.begin, members.end - others.size()};
    TeamPace pace(is_alone, std::chrono::steady_clock::now());
    work(own, [&](bool has_more) {
      return !stop.stop_requested() && !pace.should_change(has_more, std::chrono::steady_clock::now());
    });
    for (std::jthread& other : others) {  // All at once, and not each as it is joined.
      other.request_stop();
    }
  }
}

}  // namespace pluck
