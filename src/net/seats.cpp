#include "net/seats.h"

#include <poll.h>

#include <algorithm>
#include <vector>

#include "net/strangers.h"

namespace pluck {
namespace {

// Strangers have the other two eighths of the descriptors.
constexpr size_t eighths_for_seats_and_own_use = 5;
constexpr size_t eighths_for_visitors = 1;

size_t count_open_descriptors(size_t below) {
  std::vector<pollfd> all(below);
  for (int number = 0; pollfd & each : all) {
    each.fd = number++;
  }
  ::poll(all.data(), all.size(), 0);
  return all.size() - std::ranges::count(all, POLLNVAL, &pollfd::revents);
}

}  // namespace

/// The kernel gives out the lowest free number, so there is nothing to count until a high one was needed.
bool Seats::has_one_for(int descriptor, size_t strangers) {
  highest_descriptor_ = std::max(highest_descriptor_, descriptor);
  const size_t limit = limit_on_open_files();
  const size_t room = limit * eighths_for_seats_and_own_use / 8 + strangers + visitors_.size();
  const size_t ever_used = std::min<size_t>(highest_descriptor_ + 1, limit);
  return ever_used <= room || count_open_descriptors(ever_used) <= room;
}

std::optional<Peer> Seats::add_visitor(Peer peer) {
  visitors_.insert(peer);
  const size_t room = std::max<size_t>(limit_on_open_files() * eighths_for_visitors / 8, 1);
  return visitors_.size() > room ? std::optional(visitors_.extract(visitors_.begin()).value()) : std::nullopt;
}

}  // namespace pluck
