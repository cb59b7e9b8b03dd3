#include "launch/own_upkeep.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>
#include <random>

#include "config/copy_watch.h"
#include "config/live_keys.h"
#include "format/configuration.h"
#include "launch/successor.h"
#include "net/upkeep.h"
#include "ring/mappings.h"

namespace pluck {
namespace {

/// With 0 or 2, a pluck-node@ unit would stay down.
constexpr int exit_to_restart = 1;

uint64_t new_life() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

class OwnUpkeep {
 public:
  OwnUpkeep(const Config& config, const Node& node, const std::filesystem::path& file, std::string version)
      : config_(config),
        node_(node),
        file_(file),
        copy_(config.dir, file),
        upkeep_{.life = new_life(), .version = std::move(version), .newest_format = newest_version} {}

  Upkeep answer(const AskUpkeep& ask) {
    const std::scoped_lock lock(mutex_);
    look();
    const bool is_stale = upkeep_.has_other_program || !upkeep_.changed_keys.empty();
    if (ask.ends == upkeep_.life && is_stale && !upkeep_.hindrance) {
      spdlog::info("this process is stale, and ends for `pluck restart`");
      shed_page_tables();
      let_member_resign(config_, node_, ::getpid());
      ::_exit(exit_to_restart);
    }
    return upkeep_;
  }

 private:
  void look() {
    if (upkeep_.settings.empty()) {
      upkeep_.settings = settings_of(config_, file_);
    }
    const std::optional<Config>& copy = copy_.config();
    if (copy_.look()) {
      upkeep_.copy = copy ? checksum_of(copy->source) : Checksum{};
      upkeep_.changed_keys =
          stale_keys(node_.role, upkeep_.settings, copy ? settings_of(*copy, file_) : upkeep_.settings);
    }
    Successor successor = successor_of(config_, node_, ::getpid());
    upkeep_.has_other_program = successor.has_other_program;
    upkeep_.hindrance = std::move(successor.hindrance);
    if (!copy) {
      upkeep_.hindrance = fmt::format(
          "host {} has no copy of the configuration in force that it can read; run `pluck up` there",
          node_.host);
    }
    if (upkeep_.has_other_program) {
      const FormatVersion format = std::max(format_of(config_), format_of(copy ? *copy : config_));
      if (std::optional<std::string> lack = lack_of_format(config_, node_.host, format)) {
        upkeep_.hindrance = std::move(lack);
      }
    }
  }

  const Config& config_;
  const Node& node_;
  std::filesystem::path file_;
  std::mutex mutex_;
  CopyWatch copy_;
  Upkeep upkeep_;
};

}  // namespace

void offer_upkeep(const Config& config, const Node& node, const std::filesystem::path& config_file,
                  std::string version) {
  set_upkeep_source(std::bind_front(
      &OwnUpkeep::answer, std::make_shared<OwnUpkeep>(config, node, config_file, std::move(version))));
}

}  // namespace pluck
