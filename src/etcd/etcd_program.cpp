#include "etcd/etcd_program.h"

#include <fmt/ranges.h>
#include <sys/wait.h>

#include <cstdio>
#include <regex>
#include <utility>

namespace pluck {
namespace {

using Version = std::pair<int, int>;

constexpr Version oldest_usable{3, 4};
constexpr int not_found_status = 127;
constexpr size_t max_output_bytes = 64U << 10;

std::vector<std::string> options_for(Version version) {
  return {"--client-cert-auth", "--peer-client-cert-auth",
          // A host with several addresses may dial from any of them. etcd 3.6 renamed the option, and 3.7
          // dropped the old name.
          version < Version{3, 6} ? "--experimental-peer-skip-client-san-verification"
                                  : "--peer-skip-client-san-verification",
          // With pre-votes, one member that was held up cannot depose a working leader.
          "--pre-vote", "--heartbeat-interval=30", "--election-timeout=300",
          // The check refuses all changes for five seconds after a member connects. Rejoin keeps the quorum.
          "--strict-reconfig-check=false",
          // Without a quota etcd maps 10 GiB, which a limit on address space may forbid.
          "--quota-backend-bytes=1073741824",
          // These bound the memory that history takes.
          "--auto-compaction-mode=periodic", "--auto-compaction-retention=10s", "--snapshot-count=5000",
          "--max-snapshots=1", "--max-wals=1", "--logger=zap", "--log-level=error"};
}

struct Outcome {
  int status = -1;
  std::string output;
};

/// etcd reads all its options before it prints its version.
Outcome ask_version(const std::vector<std::string>& options) {
  Outcome outcome;
  // Members get no ETCD_ variables either.
  const std::string command =
      fmt::format(R"(env -i PATH="$PATH" etcd --version {} 2>&1 </dev/null)", fmt::join(options, " "));
  std::FILE* const pipe =
      popen(command.c_str(), "re");  // NOLINT(cert-env33-c): none of it comes from outside.
  if (pipe != nullptr) {
    outcome.output.resize(max_output_bytes);
    outcome.output.resize(std::fread(outcome.output.data(), 1, max_output_bytes, pipe));
    const int status = pclose(pipe);
    outcome.status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }
  return outcome;
}

std::string first_line(const Outcome& outcome) {
  return outcome.output.substr(0, outcome.output.find('\n'));
}

}  // namespace

Result<EtcdProgram> installed_etcd() {
  const Outcome plain = ask_version({});
  if (plain.status == not_found_status) {
    return failure(
        "the etcd nodes need the program `etcd`, which is not in PATH; install the package etcd-server");
  }
  std::smatch match;
  if (!std::regex_search(plain.output, match, std::regex(R"(etcd Version: ((\d{1,4})\.(\d{1,4})\S*))"))) {
    return failure("`etcd --version` names no version, and says {:?}; install the package etcd-server",
                   first_line(plain));
  }
  const Version version{std::stoi(match[2]), std::stoi(match[3])};
  if (version < oldest_usable) {
    return failure("etcd is of version {}, which is too old; install 3.4 or later", match.str(1));
  }
  return EtcdProgram{match[1], options_for(version)};
}

Result<EtcdProgram> usable_etcd() {
  Result<EtcdProgram> program = installed_etcd();
  PLUCK_TRY(program);
  if (const Outcome tried = ask_version(program->options); tried.status != 0) {
    return failure("etcd is of version {}, which refuses Pluck's options ({}); put etcd 3.4 first in PATH",
                   program->version, first_line(tried));
  }
  return program;
}

}  // namespace pluck
