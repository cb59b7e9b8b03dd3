#include "trigger/sequencer/intake/menu.h"

namespace pluck {
namespace {

bool has_counted(const TypeCounts& counts) {
  return counts.accepted + counts.refused + counts.prescaled > 0;
}

}  // namespace

Menu::Menu(std::span<const TypeShare> shares) {
  for (const TypeShare& share : shares) {
    add(share.type).is_named_ = true;
  }
}

Menu::Line& Menu::add(std::string_view type) {
  Line& line = lines_[std::string(type)];
  line.counts.type = type;
  return line;
}

bool Menu::set_prescales(const std::vector<TypePrescale>& prescales) {
  if (prescales == prescales_) {
    return false;
  }
  const auto set = [this](const std::string& type, uint32_t factor) {
    Line& line = add(type);
    line.is_named_ = true;
    line.counts.prescale = factor;
    line.most_taken_ = UINT64_MAX / factor;
  };
  for (const TypePrescale& earlier : std::exchange(prescales_, prescales)) {
    set(earlier.type, 1);
  }
  for (const auto& [type, factor] : prescales_) {
    set(type, factor);
  }
  return true;
}

Menu::Line& Menu::line_of(std::string_view type) {
  if (const auto found = lines_.find(type); found != lines_.end()) {
    return found->second;
  }
  if (other_types_ == most_other_types || type.size() > max_type_bytes) {
    return others_;
  }
  ++other_types_;
  return add(type);
}

std::vector<TypeCounts> Menu::counts() const {
  std::vector<TypeCounts> all;
  for (const auto& [type, line] : lines_) {
    if (line.is_named_ || has_counted(line.counts)) {
      all.push_back(line.counts);
    }
  }
  if (has_counted(others_.counts)) {
    all.push_back(others_.counts);
  }
  return all;
}

}  // namespace pluck
