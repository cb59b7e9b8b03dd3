// The real etcd, as a child that the kernel kills when this process dies.
//
// The child inherits a file lock, and create() waits for that lock. So a node cannot say that it is empty
// while the member of its last process still runs.
//
// A member always starts empty, so its data lies in shared memory, and a commit waits for no disk. That room
// cannot be reserved, since etcd keeps making new files. A lack of it is reported instead.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "core/config.h"
#include "etcd/etcd_control.h"
#include "etcd/etcd_program.h"

namespace pluck {

class EtcdProcess final : public LocalMember {
 public:
  static Result<std::unique_ptr<EtcdProcess>> create(const Config& config, const Node& node);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess() override;

  std::vector<std::string> peer_hosts() const override { return peer_hosts_.at(node_.index); }
  void note_peer_hosts(uint32_t index, const std::vector<std::string>& hosts) override {
    peer_hosts_.at(index) = hosts;
  }
  void found(const Founders& founders) override;
  void join() override;
  void wipe() override;
  std::optional<std::string> lack_of_room() const override;
  uint64_t memory() const override;
  std::optional<uint32_t> load_retired() override;
  void store_retired(std::optional<uint32_t> index) override;

  /// An error once etcd has ended other than by wipe(), or could not be started or wiped.
  Result<> check();
  std::optional<pid_t> pid() const { return child_; }

 private:
  EtcdProcess(const Config& config, const Node& node);

  Result<> prepare();
  Result<> make_folder() const;
  Result<> write_certificates() const;
  std::vector<std::string> common_arguments() const;
  void start(const std::vector<Node>& members, const std::vector<std::string>& arguments);

  const Config& config_;
  const Node& node_;
  EtcdProgram program_;
  std::filesystem::path folder_;
  std::vector<std::string> listening_addresses_;
  std::vector<std::vector<std::string>> peer_hosts_;  ///< By etcd node, as last heard.
  int lock_ = -1;
  std::optional<pid_t> child_;
  Result<> state_;
};

}  // namespace pluck
