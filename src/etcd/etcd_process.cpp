#include "etcd/etcd_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "core/files.h"
#include "core/heap.h"
#include "core/private_folder.h"
#include "core/wording.h"
#include "etcd/gateway_membership.h"
#include "etcd/run.h"
#include "net/address_book.h"
#include "net/credentials.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr int cannot_execute = 127;

/// Every ETCD_ variable would be a setting, so none of this process's environment is passed on.
pid_t launch(std::vector<std::string> arguments, int inherited) {
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });
  std::string threads = "GOMAXPROCS=2";
  // By default Go lets the heap creep up to twice what is in use.
  std::string garbage = "GOGC=25";
  const std::array<char*, 3> environment{threads.data(), garbage.data(), nullptr};
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child == 0) {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent &&
        ::fcntl(inherited, F_SETFD, 0) == 0) {
      ::execvpe(argv.front(), argv.data(), environment.data());
    }
    ::_exit(cannot_execute);
  }
  return child;
}

tl::unexpected<Error> ending_of(int status, const EtcdProgram& program) {
  if (WIFSIGNALED(status)) {
    return failure("etcd was killed by signal {}", WTERMSIG(status));
  }
  if (WEXITSTATUS(status) == cannot_execute) {
    return failure("cannot run `etcd`: install the package etcd-server");
  }
  return failure("etcd, of version {}, exited with status {}", program.version, WEXITSTATUS(status));
}

std::string urls_option(std::string_view name, std::span<const std::string> hosts, uint16_t port) {
  return fmt::format("--{}={}", name, fmt::join(etcd_urls(hosts, port), ","));
}

std::vector<std::string> as_texts(const AddressBook::Addresses& addresses) {
  std::vector<std::string> texts;
  for (const asio::ip::address& address : addresses) {
    texts.push_back(address.to_string());
  }
  return texts;
}

fs::path retired_file(const Node& node) {
  return node.dir / "retired";
}

}  // namespace

fs::path etcd_pid_file(const Config& config, const Node& node) {
  return shared_memory_dir(config) / node.name / "pid";
}

EtcdProcess::EtcdProcess(const Config& config, const Node& node)
    : config_(config), node_(node), folder_(etcd_pid_file(config, node).parent_path()) {}

Result<std::unique_ptr<EtcdProcess>> EtcdProcess::create(const Config& config, const Node& node) {
  std::unique_ptr<EtcdProcess> process(new EtcdProcess(config, node));
  PLUCK_TRY(process->prepare());
  return process;
}

EtcdProcess::~EtcdProcess() {
  if (lock_ >= 0) {
    wipe();
    ::close(lock_);
  }
}

Result<> EtcdProcess::prepare() {
  PLUCK_TRY(installed_etcd().map([&](EtcdProgram program) { program_ = std::move(program); }));
  const Result<AddressBook::Addresses> listening = listening_addresses(config_, node_);
  PLUCK_TRY(listening);
  listening_addresses_ = as_texts(*listening);
  const Result<AddressBook::Addresses> advertised = advertised_addresses(config_, node_);
  PLUCK_TRY(advertised);
  for (const Node& node : config_.nodes_of(Role::etcd)) {
    peer_hosts_.push_back({node.address});
  }
  note_peer_hosts(node_.index, as_texts(*advertised));
  PLUCK_TRY(make_folder());
  lock_ = ::open((folder_ / "lock").c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600);
  if (lock_ < 0 || ::flock(lock_, LOCK_EX) != 0) {
    return failure("cannot lock {}: {}", folder_.native(), std::strerror(errno));
  }
  wipe();
  PLUCK_TRY(state_);
  return write_certificates();
}

Result<> EtcdProcess::make_folder() const {
  PLUCK_TRY(make_private_folder(folder_.parent_path()));
  return make_private_folder(folder_);
}

Result<> EtcdProcess::write_certificates() const {
  const Result<Credentials> credentials = load_credentials(config_);
  PLUCK_TRY(credentials);
  const Result<Identity> identity = issue_identity(credentials->authority, peer_hosts());
  PLUCK_TRY(identity);
  for (const auto& [name, text] : {std::pair("ca.pem", &credentials->authority.certificate),
                                   {"member.pem", &identity->certificate},
                                   {"member.key", &identity->key}}) {
    std::error_code ignored;
    fs::remove(folder_ / name, ignored);
    PLUCK_TRY(write_private_file(folder_ / name, *text));
  }
  return {};
}

void EtcdProcess::found(const Founders& founders) {
  std::vector<Node> members;
  std::ranges::copy_if(config_.nodes_of(Role::etcd), std::back_inserter(members),
                       [&](const Node& node) { return founders.at(node.index) != Life(); });
  // etcd derives the names of the cluster and its members from the token, so clusters cannot mix.
  start(members,
        {"--initial-cluster-state=new", fmt::format("--initial-cluster-token={}", fmt::join(founders, "-"))});
}

void EtcdProcess::join() {
  const std::span<const Node> nodes = config_.nodes_of(Role::etcd);
  start({nodes.begin(), nodes.end()}, {"--initial-cluster-state=existing"});
}

std::vector<std::string> EtcdProcess::common_arguments() const {
  std::vector<std::string> arguments{
      "etcd",
      "--name=" + node_.name,
      "--data-dir=" + (folder_ / "data").native(),
      urls_option("listen-client-urls", listening_addresses_, etcd_client_port(node_)),
      urls_option("advertise-client-urls", peer_hosts(), etcd_client_port(node_)),
      urls_option("listen-peer-urls", listening_addresses_, etcd_peer_port(node_)),
      urls_option("initial-advertise-peer-urls", peer_hosts(), etcd_peer_port(node_))};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "trusted-ca-file=" + (folder_ / "ca.pem").native());
    arguments.push_back(prefix + "cert-file=" + (folder_ / "member.pem").native());
    arguments.push_back(prefix + "key-file=" + (folder_ / "member.key").native());
  }
  arguments.insert(arguments.end(), program_.options.begin(), program_.options.end());
  return arguments;
}

void EtcdProcess::start(const std::vector<Node>& members, const std::vector<std::string>& arguments) {
  PLUCK_CHECK(!child_);
  // /dev/shm may have been cleared since the last start, and the folder's name taken by another user.
  state_ = state_.and_then([&] { return make_folder(); });
  if (!state_) {
    return;
  }
  std::vector<std::string> urls;
  for (const Node& member : members) {
    for (const std::string& url : etcd_urls(peer_hosts_.at(member.index), etcd_peer_port(member))) {
      urls.push_back(member.name + "=" + url);
    }
  }
  std::vector<std::string> command = common_arguments();
  command.push_back(fmt::format("--initial-cluster={}", fmt::join(urls, ",")));
  command.insert(command.end(), arguments.begin(), arguments.end());
  const pid_t child = launch(std::move(command), lock_);
  if (child < 0) {
    state_ = failure("cannot start etcd: {}", std::strerror(errno));
    return;
  }
  child_ = child;
  state_ = replace_file(etcd_pid_file(config_, node_), fmt::format("{}\n", child));
}

void EtcdProcess::wipe() {
  if (const std::optional<pid_t> child = std::exchange(child_, std::nullopt)) {
    ::kill(*child, SIGKILL);
    while (::waitpid(*child, nullptr, 0) < 0 && errno == EINTR) {
    }
  }
  if (const Result<> own = check_private_folder(folder_.parent_path()); !own) {
    state_ = own;
    return;
  }
  std::error_code error;
  fs::remove(etcd_pid_file(config_, node_), error);
  if (fs::remove_all(folder_ / "data", error); error) {
    state_ = failure("cannot wipe {}: {}", (folder_ / "data").native(), error.message());
  }
}

std::optional<std::string> EtcdProcess::lack_of_room() const {
  // All members start their next log file at about the same time.
  const uint64_t needed =
      etcd_log_file_bytes * std::ranges::count(config_.nodes_of(Role::etcd), node_.host, &Node::host);
  const fs::path shared_memory = shared_memory_dir(config_).parent_path();
  std::error_code error;
  const uint64_t room = fs::space(shared_memory, error).available;
  if (error || room >= needed) {
    return std::nullopt;
  }
  return fmt::format("{} has only {:.0f} MB free, and etcd needs {:.0f} MB to grow into: free or enlarge it",
                     shared_memory.native(), megabytes(room), megabytes(needed));
}

uint64_t EtcdProcess::memory() const {
  return child_ ? private_memory(*child_).value_or(0) : 0;
}

Result<> EtcdProcess::check() {
  int status = 0;
  if (child_ && ::waitpid(*child_, &status, WNOHANG) != 0) {
    child_.reset();
    state_ = ending_of(status, program_);
    if (const std::optional<std::string> lack = lack_of_room()) {
      state_.error().message += "; " + *lack;
    }
  }
  return state_;
}

std::optional<uint32_t> EtcdProcess::load_retired() {
  std::string name;
  std::ifstream(retired_file(node_)) >> name;
  const std::span<const Node> nodes = config_.nodes_of(Role::etcd);
  const auto found = std::ranges::find(nodes, name, &Node::name);
  return found == nodes.end() ? std::nullopt : std::optional(found->index);
}

void EtcdProcess::store_retired(std::optional<uint32_t> index) {
  const std::string text = index ? config_.nodes_of(Role::etcd)[*index].name + "\n" : "";
  std::error_code ignored;
  fs::create_directories(node_.dir, ignored);
  if (const Result<> stored = replace_file(retired_file(node_), text); !stored) {
    spdlog::warn("a restart will forget which etcd node is retired: {}", stored.error().message);
  }
}

}  // namespace pluck
