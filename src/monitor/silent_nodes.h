#pragma once

#include <map>
#include <set>

#include "client/status.h"

namespace pluck {

/// The nodes in service that do not answer, by what has failed: a rack, a host, a node alone, or only
/// the asking host's path to them.
class SilentNodes {
 public:
  using Nodes = std::vector<const Node*>;
  using Roles = std::initializer_list<Role>;

  SilentNodes(const ClusterStatus& status, const Config& config);

  /// The readout nodes that the leader hears, with the rest of their hosts and racks if none there answers.
  /// They are in none of the lists below.
  const Nodes& out_of_sight() const { return out_of_sight_; }
  /// Those in which no node answers.
  std::vector<std::string_view> racks() const { return {racks_.begin(), racks_.end()}; }
  Nodes of(Roles roles) const;
  /// Outside those racks, as are the others.
  const Nodes& readouts() const { return readouts_; }
  const Nodes& others() const { return others_; }
  bool is_any_other(Roles roles) const;
  /// Whether a node of these roles is on a host where none answers.
  bool has_host_of(Roles roles) const;
  /// Whether bringing back the silent nodes of these roles, and their hosts, brings back all the others.
  bool would_all_return_with(Roles roles) const;

  /// How to bring them back. There must be some.
  std::string advice_for(const Nodes& nodes) const;

 private:
  Nodes out_of_sight_;
  Nodes all_;
  Nodes readouts_;
  Nodes others_;
  std::set<std::string_view> racks_;
  std::set<std::string_view> hosts_;
};

/// Such as "readout-1, readout-2 and 7 more".
std::string some_names(const SilentNodes::Nodes& nodes);

}  // namespace pluck
