#include "builder/ring_mapper.h"

#include <spdlog/spdlog.h>

#include <set>

namespace pluck {
namespace {

constexpr uint64_t least_frame_bytes = 4096;
constexpr Duration look_interval = 500ms;
constexpr size_t least_striped_modules = 16;

/// The cost of small frames is in finding them, which is better spread over the readout nodes. But a part of
/// many striped modules has as many tiny pieces, and to ask for those costs more than to find them.
bool is_worth_mapping(const Config& config, const Node& self, std::span<const uint32_t> readouts) {
  const size_t builders = std::ranges::count(config.nodes_of(Role::builder), self.host, &Node::host);
  std::set<ModuleId> modules;
  for (const LinkId link : config.links_of_readout(readouts.front())) {
    modules.insert(config.detector.module_of(link));
  }
  return config.detector.frame_bytes() >= least_frame_bytes ||
         (config.layout == LinkLayout::striped && readouts.size() <= builders &&
          modules.size() >= least_striped_modules);
}

}  // namespace

RingMapper::RingMapper(const Config& config, const Node& self) : config_(config) {
  std::vector<uint32_t> readouts;
  for (const Node& node : config.nodes_of(Role::readout)) {
    if (node.host == self.host) {
      readouts.push_back(node.index);
    }
  }
  if (!readouts.empty() && is_worth_mapping(config, self, readouts)) {
    thread_ = std::jthread([this, readouts](const std::stop_token& stop) { keep_mapped(readouts, stop); });
  }
}

FindRings RingMapper::finder() const {
  return [this](uint32_t readout) {
    const std::lock_guard lock(mutex_);
    const auto found = rings_.find(readout);
    return found == rings_.end() ? nullptr : found->second;
  };
}

void RingMapper::keep_mapped(std::span<const uint32_t> readouts, const std::stop_token& stop) {
  std::map<uint32_t, Result<std::shared_ptr<const SharedFile>>> files;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(look_interval)) {
    for (const uint32_t readout : readouts) {
      const auto file = files.find(readout);
      if (file == files.end() && link_is_writing(config_, readout)) {
        files.emplace(readout, map(readout)).first->second.map_error([&](const Error& error) {
          spdlog::warn("the samples of readout node {} will come over TCP: {}", readout, error.message);
        });
      } else if (file != files.end() && file->second && !(*file->second)->is_current()) {
        publish(readout, nullptr);
        files.erase(file);
      }
    }
  }
}

Result<std::shared_ptr<const SharedFile>> RingMapper::map(uint32_t readout) {
  const RingLayout layout(config_, readout);
  Result<std::unique_ptr<SharedFile>> opened = SharedFile::open(config_, readout, layout);
  PLUCK_TRY(opened);
  std::shared_ptr<const SharedFile> file = std::move(*opened);
  PLUCK_TRY(file->fault_in(1));
  PLUCK_TRY(attach_block(file->memory(), layout.size, layout.identity));
  publish(readout, std::make_shared<LocalRings>(layout, file->memory(), file));
  return file;
}

void RingMapper::publish(uint32_t readout, std::shared_ptr<const LocalRings> rings) {
  const std::lock_guard lock(mutex_);
  rings_[readout] = std::move(rings);
}

}  // namespace pluck
