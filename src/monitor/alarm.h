// What an alarm is, and how several that have one cause become one.
#pragma once

#include <bitset>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace pluck {

enum class Severity : uint8_t {
  critical,  ///< Triggers or samples are being lost, or are about to be.
  warning    ///< The cluster does its job, with less to spare.
};
std::string_view name_of(Severity severity);

struct AlarmKind {
  std::string_view name;  ///< Its heading in the shift guide.
  Severity severity = Severity::warning;
  std::string_view advice;  ///< The first thing to do. Empty if that always depends on the case.
};
std::span<const AlarmKind> alarm_kinds();
const AlarmKind& alarm_kind(std::string_view name);

/// What may follow from another fault, and then needs no action of its own.
enum class Symptom : uint8_t {
  silence,         ///< Nodes do not answer.
  leaders_absent,  ///< Those that a leader needs do not.
  storage_absent,  ///< Storage nodes do not.
  readout_host,    ///< A readout host's other nodes do not.
  unformed,        ///< A leader, two storage nodes or a path is missing, as at a start.
  waiting,         ///< A node waits for others.
  unreached,       ///< Builders do not reach a readout node.
  takeover,        ///< Nobody led for a moment.
  no_room,         ///< Storage takes no packs.
  delay,           ///< Records wait.
  overload,        ///< They have waited so long that no trigger is taken, or decisions have grown too old.
  refusals,        ///< Decisions are refused as busy.
  lull,            ///< Nothing is accepted.
  gaps,            ///< Records lack samples.
  lacking_copies,  ///< Saved data has fewer copies, or in fewer racks, than it should.
  unarchived,      ///< Data waits for the archive.
  link_losses,     ///< A readout node has lately counted samples or packets of links as lost.
};

using Symptoms = std::bitset<32>;
Symptoms set_of(std::initializer_list<Symptom> some);

struct Alarm {
  const AlarmKind* kind = nullptr;
  std::string text;
  std::string advice{kind->advice};
  Severity severity = kind->severity;  ///< The gravest of its own kind and the related ones.
  std::vector<Alarm> related;          ///< They have the same cause, and none related to them.
  Symptoms symptoms;
  Symptoms explained;
  std::set<int64_t> links;  ///< If it is about some. It then explains no alarm about others.

  Alarm& advises(std::string action);
  Alarm& is(std::initializer_list<Symptom> some);
  /// Only where following this alarm's advice is likely to end them.
  Alarm& explains(std::initializer_list<Symptom> some);
  bool has(Symptom symptom) const;
  bool accounts_for(const Alarm& effect) const;
};

/// Moves each alarm that another explains among that one's related. The rest are in the order of
/// alarm_kinds(), critical ones first.
std::vector<Alarm> one_for_each_cause(std::vector<Alarm> alarms);
/// The alarms, each followed by its related ones.
std::vector<const Alarm*> with_related(std::span<const Alarm> alarms);

/// A text apart from its measured figures, which change while the fault stays the same. The numbers of links
/// and nodes are no figures.
struct Gist {
  explicit Gist(const std::string& text);

  std::string words;
  std::vector<double> figures;
  std::set<int64_t> links;
};

}  // namespace pluck
