#include "readout/link_losses.h"

#include <fmt/ranges.h>

#include "core/wording.h"

namespace pluck {
namespace {

constexpr Duration look_interval = 500ms;
constexpr Duration alarm_memory = 10s;
/// It outlasts the 30 s for which a kernel that is full of fragments lets none through.
constexpr Duration fragment_memory = 60s;
constexpr size_t max_named = 10;

struct Cause {
  LinkCount count;
  std::string_view unit;
  std::string_view befell;
  std::string_view advice = "";
};
constexpr std::array causes{
    Cause{LinkCount::samples_lost, "sample", "lost"},
    Cause{LinkCount::samples_late, "sample", "dropped as late, after later ones had been written,"},
    Cause{LinkCount::samples_misstamped, "sample",
          "dropped for a wrong timestamp, or for contradicting others with the same timestamp,"},
    Cause{LinkCount::packets_damaged, "packet", "damaged, malformed or made for another detector"},
    Cause{LinkCount::packets_outdated, "packet", "of version 1 or 2 refused",
          ": upgrade the sender to version 3, which adds a boot number and a count of samples"},
};

std::string links_named(const std::vector<LinkId>& links) {
  return fmt::format("{} {}", links.size() == 1 ? "link" : "links", some_of(links, max_named));
}

}  // namespace

void LinkLosses::Rise::observe(uint64_t count, Instant now, Duration memory) {
  if (count != count_) {
    count_ = count;
    at_ = now;
  } else if (now - at_ >= memory) {
    before_ = count_;
  }
}

LinkLosses::LinkLosses(const RingLayout& layout, Memory memory) : port_(layout.port.in(memory).front()) {
  for (const LinkHealth& health : layout.health.in(memory)) {
    links_.push_back({.id = layout.links[links_.size()], .health = &health, .sender = health.sender.load()});
  }
  for_each_count([](Rise& rise, uint64_t count, Duration /*memory*/) { rise.start(count); });
}

void LinkLosses::for_each_count(const std::function<void(Rise&, uint64_t, Duration)>& visit) {
  for (Link& link : links_) {
    for (size_t count = 0; count < link.counts.size(); ++count) {
      visit(link.counts[count], link.health->counts[count].value(), alarm_memory);
    }
    visit(link.fragmented, link.health->packets_fragmented.value(), fragment_memory);
    visit(link.sender_changed, link.sender_changes, alarm_memory);
  }
  for (size_t place = 0; place < strays_.size(); ++place) {
    visit(strays_[place], port_.strays[place].packets.value(), alarm_memory);
  }
  visit(unreadable_, port_.packets_unreadable.value(), alarm_memory);
  visit(queue_overflow_, port_.packets_queue_overflow.value(), alarm_memory);
  visit(fragment_failures_, port_.fragment_failures.value(), alarm_memory);
}

void LinkLosses::observe(Instant now, bool at_once) {
  if (now < next_look_ && !at_once) {
    return;
  }
  next_look_ = now + look_interval;
  for (Link& link : links_) {
    if (const PacketSource sender = link.health->sender.load(); sender != link.sender) {
      link.sender_before = std::exchange(link.sender, sender);
      link.sender_changes += link.sender_before == PacketSource{} ? 0 : 1;
    }
  }
  for_each_count([&](Rise& rise, uint64_t count, Duration memory) { rise.observe(count, now, memory); });
}

void LinkLosses::add_metrics(std::vector<Metric>& metrics) const {
  const auto add = [&](std::string_view name, uint64_t value) {
    metrics.push_back({fmt::format("link_{}_total", name), static_cast<double>(value)});
  };
  for (size_t count = 0; count < link_count_names.size(); ++count) {
    uint64_t sum = 0;
    for (const Link& link : links_) {
      sum += link.health->counts[count].value();
    }
    const bool is_overflow = count == static_cast<size_t>(LinkCount::packets_queue_overflow);
    add(link_count_names[count], is_overflow ? port_.packets_queue_overflow.value() : sum);
  }
  add("packets_wrong_port", port_.packets_wrong_port.value());
  add("packets_unreadable", port_.packets_unreadable.value());
  add("fragment_failures", port_.fragment_failures.value());
}

void LinkLosses::add_alarms(std::vector<std::string>& alarms) const {
  add_sender_alarms(alarms);
  add_port_alarms(alarms);
  for (const Cause& cause : causes) {
    std::vector<LinkId> named;
    uint64_t sum = 0;
    for (const Link& link : links_) {
      if (const uint64_t recent = link.recent(cause.count); recent > 0) {
        named.push_back(link.id);
        sum += recent;
      }
    }
    if (!named.empty()) {
      alarms.push_back(fmt::format("{} {} on {}{}", counted(sum, cause.unit), cause.befell,
                                   links_named(named), cause.advice));
    }
  }
}

void LinkLosses::add_sender_alarms(std::vector<std::string>& alarms) const {
  std::vector<std::string> rivals;
  std::vector<std::string> changes;
  for (const Link& link : links_) {
    if (link.recent(LinkCount::packets_second_sender) > 0 &&
        link.health->second_sender.load() != link.sender) {
      rivals.push_back(fmt::format("link {} from {} beside {}", link.id,
                                   name_of(link.health->second_sender.load()), name_of(link.sender)));
    }
    if (link.sender_changed.recent() > 0) {
      changes.push_back(
          fmt::format("link {} from {} to {}", link.id, name_of(link.sender_before), name_of(link.sender)));
    }
  }
  if (!rivals.empty()) {
    alarms.push_back(fmt::format("a second sender's packets are dropped: {}", some_of(rivals, max_named)));
  }
  if (!changes.empty()) {
    alarms.push_back(fmt::format("the sender changed, with a gap: {}", some_of(changes, max_named)));
  }
}

void LinkLosses::add_port_alarms(std::vector<std::string>& alarms) const {
  std::vector<std::string> strays;
  for (size_t place = 0; place < strays_.size(); ++place) {
    if (const PortHealth::Stray& stray = port_.strays[place]; strays_[place].recent() > 0) {
      strays.push_back(fmt::format("link {} from {}", stray.link.load(), name_of(stray.sender.load())));
    }
  }
  if (!strays.empty()) {
    alarms.push_back(fmt::format("packets come to the wrong port, for links that this node does not have: {}",
                                 some_of(strays, max_named)));
  }
  if (unreadable_.recent() > 0) {
    alarms.push_back(fmt::format("{} damaged so that no link can be told, the last from {}",
                                 counted(unreadable_.recent(), "packet"),
                                 name_of(port_.unreadable_sender.load())));
  }
  std::vector<LinkId> overflowing;
  std::vector<LinkId> fragmented;
  std::vector<LinkId> refused;
  for (const Link& link : links_) {
    if (link.recent(LinkCount::packets_queue_overflow) > 0) {
      overflowing.push_back(link.id);
    }
    if (link.recent(LinkCount::packets_fragments_refused) > 0) {
      refused.push_back(link.id);
    } else if (link.fragmented.recent() > 0) {
      fragmented.push_back(link.id);
    }
  }
  if (queue_overflow_.recent() > 0) {
    alarms.push_back(
        fmt::format("{} dropped by the kernel's full queue{}: the link process was held up, or "
                    "net.core.rmem_max is too low",
                    counted(queue_overflow_.recent(), "packet"),
                    overflowing.empty() ? "" : " on " + links_named(overflowing)));
  }
  if (!refused.empty()) {
    alarms.push_back(
        fmt::format("packets of {} come in IP fragments and are refused, since a little loss would silence "
                    "this host's links "
                    "for its net.ipv4.ipfrag_time of {} s: send packets that fit the MTU, or as root run {}",
                    links_named(refused), port_.fragment_time_s.load(), fragment_remedy()));
  }
  if (fragment_failures_.recent() > 0 && !fragmented.empty()) {
    alarms.push_back(fmt::format(
        "the kernel has failed to reassemble {} from IP fragments, which can silence {} for up to {} s: send "
        "packets that fit the MTU",
        counted(fragment_failures_.recent(), "packet"), links_named(fragmented),
        port_.fragment_time_s.load()));
  }
}

LinkReports LinkLosses::reports() const {
  LinkReports reports;
  for (const Link& link : links_) {
    LinkReport& report = reports.links.emplace_back(LinkReport{.link = link.id, .sender = link.sender});
    for (const SharedCounter& count : link.health->counts) {
      report.counts.push_back(count.value());
    }
    report.is_fragmented = link.fragmented.recent() > 0;
  }
  return reports;
}

}  // namespace pluck
