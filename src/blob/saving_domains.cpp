#include "blob/saving_domains.h"

#include <set>

#include "blob/storage_view.h"

namespace pluck {

std::vector<uint32_t> saving_domains(const Config& config, const StorageOrders& orders) {
  const StorageRacks racks(config);
  const std::vector<LogDuty> duties = log_duties(config);
  std::vector<uint32_t> domains;
  std::set<uint32_t> with_samples;
  for (StorageId node; node.value < duties.size(); ++node) {
    domains.push_back(racks.of(node));
    if (duties[node.value] != LogDuty::control && !orders.is_retired(node)) {
      with_samples.insert(racks.of(node));
    }
  }
  return racks.matter() && with_samples.size() > 1 ? domains : failure_domains(config, orders);
}

}  // namespace pluck
