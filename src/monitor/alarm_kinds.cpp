// Each kind has a section in the shift guide, in this order.
#include <algorithm>
#include <array>

#include "core/result.h"
#include "monitor/alarm.h"

namespace pluck {
namespace {

using enum Severity;
constexpr std::array kinds = std::to_array<AlarmKind>({
    {"log_end_unknown", critical,
     "Put the right storage folders back, or see what `pluck salvage` would give up."},
    {"other_history", critical, "Empty nothing. See what `pluck salvage` would give up, and call an expert."},
    {"data_lost", critical, "Bring back any lost storage disk. `pluck verify` names the records."},
    {"no_leader", critical,
     "A takeover needs 1 to 2 s. If this lasts, run `pluck check` on a trigger node's host, and call an "
     "expert."},
    {"cannot_save", critical,
     "Mend or `pluck reinstate` a storage node that it names. Accepted triggers are kept."},
    {"rack_silent", critical, "Check the rack's power and its switch. Stop no other node until it is back."},
    {"readout_silent", critical, ""},
    {"readout_cut_off", critical, "Repair the path from the builders, or `pluck exclude` the node's links."},
    {"readout_not_delivering", critical,
     "Run `pluck check`, and mend the network of that host, or `pluck exclude` its links."},
    {"readout_awaited", critical,
     "Bring the node back without rebooting its host. If its memory is gone, `pluck exclude` those links."},
    {"readout_trouble", critical,
     "Unless it names a remedy, check the link's board, its cable and its link process (`pluck nodes`). "
     "`pluck exclude --link L` takes a broken link out."},
    {"storage_trouble", critical,
     "Unless it names a remedy, look at the disk's mount and the kernel's log on that host."},
    {"busy", critical,
     "The cluster gets more than it can save. Have the trigger rate lowered, or the windows shortened."},
    {"triggers_refused", critical, ""},
    {"nothing_recorded", warning,
     "See whether the trigger source runs and reaches the cluster, and restart it if not."},
    {"records_incomplete", warning,
     "Find the records \"With gaps\" on the page, or with `pluck list --incomplete`. Each says what it lacks "
     "and why."},
    {"node_silent", warning, ""},
    {"leader_changed", warning,
     "Nothing, if it happened once. `pluck history` says why; call an expert if it keeps happening."},
    {"node_not_ready", warning, "Give it a minute, then read its log, in logs/ under the cluster's folder."},
    {"node_trouble", warning,
     "Unless it names a remedy, run `pluck check` on that node's host, and mend the network to the nodes "
     "that it lacks."},
    {"single_copies", warning, "Stop no storage node that answers until this clears."},
    {"dump_held_up", warning,
     "Bring back the node or disk that it names. Stop and empty no storage node until the dump is saved."},
    {"single_rack", warning, "Bring back the other racks' storage nodes, or make room on them."},
    {"modules_busy", warning, "Have the rate lowered or the windows shortened on these modules."},
    {"buffer_margin", warning,
     "Do not restart these readout hosts. Look for a slow host in `pluck status`, or for late decisions."},
    {"slow_records", warning,
     "Look for a bright module on the page's map, or a slow host in `pluck status`."},
    {"slow_host", warning, "Look at the host's processors, disk and network, and at what else runs there."},
    {"archive_trouble", warning,
     "Mount the folder that it names, make room in it, or do what it says. Nothing is freed until it is "
     "archived."},
    {"archive_filling", warning,
     "Move whole volumes on from the archive's folders, or have their disks enlarged. `df` shows the fuller "
     "one."},
    {"archive_behind", warning, "Find what slows the archive's folders, or have the trigger rate lowered."},
    {"disk_filling", warning, "Archive a stopped run now, with `pluck archive --run R A B`."},
    {"no_room_for_dump", warning,
     "Free the disks by archiving runs. If empty ones would not do, tell an expert."},
    {"clock_skew", warning, "Fix time synchronisation on these hosts. `timedatectl` shows its state."},
    {"self_trigger_trouble", warning,
     "Activity may be getting no records. Bring back the finder that it names, or do what it says."},
    {"bad_channels", warning,
     "Look at them under \"Live waveforms\", and tell the detector's expert. List known ones in "
     "hits.masked."},
    {"finder_behind", warning, "See what else uses that host's processors. Records are not affected."},
    {"links_fragmented", warning, "Have the boards send packets that fit the MTU, or raise the MTU."},
    {"links_excluded", warning, "Once they are repaired, run `pluck include --link L`."},
    {"recovering", warning, "Nothing. What has not passed in 15 s becomes an alarm by itself."},
});

}  // namespace

std::span<const AlarmKind> alarm_kinds() {
  return kinds;
}

const AlarmKind& alarm_kind(std::string_view name) {
  const auto* found = std::ranges::find(kinds, name, &AlarmKind::name);
  PLUCK_CHECK(found != kinds.end());
  return *found;
}

}  // namespace pluck
