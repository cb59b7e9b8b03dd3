#include "link/team_work.h"

#include <thread>
#include <vector>

namespace pluck {

void work_as_team(Range<size_t> members, const MembersWork& work, const std::stop_token& stop) {
  for (bool is_alone = true; !stop.stop_requested(); is_alone = !is_alone) {
    const Range<size_t> own{members.begin, is_alone ? members.end : members.begin + 1};
    std::vector<std::jthread> others;
    for (size_t member = own.end; member < members.end; ++member) {
      others.emplace_back([&work, member](const std::stop_token& recalled) {
        work({member, member + 1}, [&](bool /*has_more*/) { return !recalled.stop_requested(); });
      });
    }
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
