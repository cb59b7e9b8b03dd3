#include "launch/limits.h"

#include <fmt/ranges.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "archive/volume_writer.h"
#include "ring/ring_files.h"
#include "storage/segment_format.h"

namespace pluck {
namespace {

constexpr uint64_t mebibyte = 1U << 20;
constexpr uint64_t gibibyte = 1U << 30;
constexpr rlim_t usual_stack_bytes = 8 * mebibyte;
constexpr uint64_t kept_by_etcd = 150;  ///< Open files that it gives to no connection.

/// Allowances for one process, but `threads`, which is for all of them.
struct Needs {
  uint64_t address_bytes = 0;
  uint64_t data_bytes = 0;
  uint64_t file_bytes = 0;
  uint64_t stack_bytes = mebibyte;
  uint64_t open_files = 0;
  uint64_t threads = 0;
};

struct Limit {
  int resource;
  uint64_t Needs::* need;
  std::string_view subject;
  std::string_view command;
  uint64_t unit;  ///< Of that command.
  std::string_view systemd_key;
};

constexpr std::array size_limits{
    Limit{RLIMIT_AS, &Needs::address_bytes, "address space", "ulimit -v", 1024, "LimitAS"},
    Limit{RLIMIT_DATA, &Needs::data_bytes, "data size", "ulimit -d", 1024, "LimitDATA"},
    Limit{RLIMIT_FSIZE, &Needs::file_bytes, "file size", "ulimit -f", 1024, "LimitFSIZE"}};
constexpr std::array other_limits{
    Limit{RLIMIT_STACK, &Needs::stack_bytes, "stack size", "ulimit -s", 1024, "LimitSTACK"},
    Limit{RLIMIT_NOFILE, &Needs::open_files, "open files", "ulimit -n", 1, "LimitNOFILE"},
    Limit{RLIMIT_NPROC, &Needs::threads, "processes", "ulimit -u", 1, "LimitNPROC"}};

rlimit limit_on(int resource) {
  rlimit limit{};
  PLUCK_CHECK(getrlimit(resource, &limit) == 0);
  return limit;
}

/// Nodes raise their limit on open files as far as they may, and that on processes does not bind root.
uint64_t allowed(int resource) {
  if (resource == RLIMIT_NPROC && getuid() == 0) {
    return RLIM_INFINITY;
  }
  return resource == RLIMIT_NOFILE ? limit_on(resource).rlim_max : limit_on(resource).rlim_cur;
}

Needs needs_of(const Config& config, std::span<const Node* const> nodes) {
  const auto is_etcd = [](const Node* node) { return node->role == Role::etcd; };
  Needs needs{.open_files =
                  32 + config.nodes.size() + (std::ranges::any_of(nodes, is_etcd) ? kept_by_etcd : 0)};
  uint64_t rings = 0;
  for (const Node* node : nodes) {
    const bool has_rings = node->role == Role::link || node->role == Role::readout;
    const bool has_files = node->role == Role::storage || node->role == Role::etcd;
    const uint64_t own_rings = has_rings ? ring_memory_bytes(config, node->index) : 0;
    // Both reserve far more than they use: the one for its heap, and the other for its database too.
    const bool reserves = node->role == Role::trigger || node->role == Role::etcd;
    rings += node->role == Role::readout || nodes.size() == 1 ? own_rings : 0;
    needs.data_bytes = std::max(needs.data_bytes, (reserves ? 3 : 1) * gibibyte);
    needs.file_bytes = std::max(needs.file_bytes, has_files ? 2 * full_segment_bytes : own_rings);
    if (node->role == Role::archiver) {
      needs.file_bytes = std::max(needs.file_bytes, default_archive_file_bytes);
    }
    needs.threads += has_files ? 20 : 4;
  }
  needs.address_bytes = needs.data_bytes + rings;  // A builder maps all of its host's.
  return needs;
}

Result<> check_all(std::span<const Limit> limits, const Needs& needs) {
  for (const Limit& limit : limits) {
    if (allowed(limit.resource) < needs.*limit.need) {
      return bad_input(
          "the limit on {} is too low: `{}` is {}, and the nodes need {}. Raise it, or {}= under systemd",
          limit.subject, limit.command, allowed(limit.resource) / limit.unit,
          (needs.*limit.need + limit.unit - 1) / limit.unit, limit.systemd_key);
    }
  }
  return {};
}

/// Each thread reserves as much as the limit, so a huge one does as much harm as a tiny one.
void use_usual_stacks() {
  rlimit stack = limit_on(RLIMIT_STACK);
  stack.rlim_cur = std::min(stack.rlim_max, usual_stack_bytes);
  setrlimit(RLIMIT_STACK, &stack);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, usual_stack_bytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace

void reset_inherited_state() {
  // If it is ignored, the kernel throws the children's exit statuses away.
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  // A user's own files and folders must be open to that user.
  umask(umask(0) & (S_IRWXG | S_IRWXO));
  use_usual_stacks();
}

Result<> check_limits(const Config& config, std::span<const Node* const> nodes) {
  const Needs needs = needs_of(config, nodes);
  return check_all(size_limits, needs).and_then([&] { return check_all(other_limits, needs); });
}

std::optional<std::string> describe_time_limit() {
  if (allowed(RLIMIT_CPU) == RLIM_INFINITY) {
    return std::nullopt;
  }
  return fmt::format(
      "`ulimit -t` kills each node, and in the end its supervisor, after {} s of processor time; lift it for "
      "a "
      "long run",
      allowed(RLIMIT_CPU));
}

std::string describe_size_limits() {
  std::vector<std::string> set;
  for (const Limit& limit : size_limits) {
    if (allowed(limit.resource) != RLIM_INFINITY) {
      set.push_back(fmt::format("`{} {}`", limit.command, allowed(limit.resource) / limit.unit));
    }
  }
  return set.empty() ? "" : fmt::format("The cause may be {}.\n", fmt::join(set, " or "));
}

}  // namespace pluck
