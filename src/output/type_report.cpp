#include "output/type_report.h"

#include "core/wording.h"
#include "output/json.h"
#include "output/text.h"

namespace pluck {

nlohmann::ordered_json types_json(std::span<const TypeCounts> types) {
  auto list = nlohmann::ordered_json::array();
  for (const TypeCounts& counts : types) {
    list.push_back({{"type", counts.type},
                    {"accepted", counts.accepted},
                    {"refused", counts.refused},
                    {"prescaled", counts.prescaled},
                    {"prescale", counts.prescale},
                    {"kept_bytes", counts.kept_bytes}});
  }
  return list;
}

std::string in_words(const TypeCounts& counts) {
  std::string text =
      fmt::format("{}: {} accepted, {} refused", counts.type ? printable(*counts.type) : "all others",
                  counts.accepted, counts.refused);
  if (counts.prescaled > 0 || counts.prescale > 1) {
    text += fmt::format(", {} prescaled", counts.prescaled);
  }
  if (counts.prescale > 1) {
    text += fmt::format("; one in {} is taken", counts.prescale);
  }
  if (counts.kept_bytes) {
    text += fmt::format("; the disks keep {:.1f} MB for it", megabytes(*counts.kept_bytes));
  }
  return text;
}

}  // namespace pluck
