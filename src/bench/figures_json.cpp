#include "bench/figures.h"
#include "output/json.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

template <class Lengths>
Json spread(const Lengths& lengths) {
  if (lengths.count() == 0) {
    return nullptr;
  }
  return {{"count", lengths.count()},
          {"p50_ms", in_ms(lengths.quantile(0.5))},
          {"p99_ms", in_ms(lengths.quantile(0.99))},
          {"max_ms", in_ms(lengths.max())}};
}

Json cluster(const Figures& figures) {
  return {{"modules", figures.detector.modules},
          {"links_per_module", figures.detector.links_per_module},
          {"channels", figures.detector.channels},
          {"sample_period_ns", figures.detector.sample_period.count()},
          {"readouts", figures.readouts},
          {"builders", figures.builders},
          {"storage", figures.storage}};
}

Json traffic(const TrafficSpec& spec) {
  return {{"mix", name_of(spec.mix)},
          {"seed", spec.seed},
          {"rate_hz", spec.rate_hz},
          {"seconds", seconds(spec.length)},
          {"skew", spec.skew},
          {"window_ns", spec.median_window().count()},
          {"spill_period_s", seconds(spec.spills.period)},
          {"spill_duty", spec.spills.duty},
          {"full_detector_share", spec.full_detector_share},
          {"late_share", spec.share_of_late()},
          {"max_late_s", seconds(spec.longest_delay())},
          {"hits", spec.hits},
          {"early_s", seconds(spec.early)},
          {"early_share", spec.early > 0s ? spec.early_share : 0},
          {"burst_s", seconds(spec.burst)},
          {"tick_s", seconds(spec.tick)},
          {"replay_share", spec.replays.share},
          {"replay_after_s", {seconds(spec.replays.delays.begin), seconds(spec.replays.delays.end)}},
          {"first_client_share", spec.first_client_share}};
}

template <class Values, class Convert>
Json by_kind(const Values& values, Convert convert) {
  Json json;
  for (size_t kind = 0; kind < values.size(); ++kind) {
    json[std::string(trigger_kind_names[kind])] = convert(values[kind]);
  }
  return json;
}

Json waits(const WaitsByKind& lengths) {
  return by_kind(lengths, spread<Histogram>);
}

Json p99_of(const Histogram& waits) {
  return waits.count() > 0 ? Json(in_ms(waits.quantile(0.99))) : Json();
}

Json apart(const Figures& figures) {
  if (!figures.outage) {
    return nullptr;
  }
  const ApartTally& tally = figures.tally.apart;
  Json series = Json::array();
  for (const Histogram& second : tally.untouched_series) {
    series.push_back(p99_of(second));
  }
  return {{"names", figures.outage->names},
          {"untouched", waits(tally.untouched)},
          {"touched", waits(tally.touched)},
          {"untouched_p99_ms_by_second", series},
          {"unexplained_refusals", tally.unexplained_refusals},
          {"excused_incomplete", figures.logged.excused}};
}

template <class Stages, size_t Count>
Json spreads(const Stages& stages, const std::array<NamedStage<Stages>, Count>& names) {
  Json json;
  for (const NamedStage<Stages>& stage : names) {
    json[std::string(stage.name)] = spread(stages.*stage.times);
  }
  return json;
}

Json stages(const Breakdown& breakdown) {
  if (!breakdown.times) {
    return nullptr;
  }
  Json json{{"all", Json::object()},
            {"groups", Json::array()},
            {"nodes", Json::object()},
            {"hosts", Json::array()}};
  for (const auto& [name, times] : breakdown.stages()) {
    json["all"][std::string(name)] = spread(times);
  }
  for (const GroupStages& group : breakdown.times->groups) {
    json["groups"].push_back(spreads(group, group_stages));
  }
  for (size_t i = 0; i < std::min(breakdown.builder_names.size(), breakdown.times->builders.size()); ++i) {
    json["nodes"][breakdown.builder_names[i]] = spreads(breakdown.times->builders[i], builder_stages);
  }
  for (const HostStages& host : breakdown.hosts) {
    json["hosts"].push_back({{"host", host.host}, {"part_ms", in_ms(host.part_time())}});
  }
  return json;
}

Json network_use(const NetworkUse& use) {
  return {{"nodes", use.nodes},
          {"messages_sent_hz", use.messages_sent_hz},
          {"messages_received_hz", use.messages_received_hz},
          {"remote_bytes_sent", use.remote_bytes_sent},
          {"remote_bytes_received", use.remote_bytes_received},
          {"connections", use.connections}};
}

Json network(const Figures& figures) {
  const Breakdown& breakdown = figures.breakdown;
  Json by_role = Json::object();
  for (const auto& [name, use] : breakdown.roles) {
    by_role[name] = network_use(use);
  }
  return {{"bytes_between_hosts", breakdown.bytes_between_hosts()},
          {"between_hosts_over_union", figures.logged.over_union(breakdown.bytes_between_hosts())},
          {"roles", by_role},
          {"leader", breakdown.leader ? network_use(*breakdown.leader) : Json()},
          {"uncounted", breakdown.uncounted}};
}

Json threads(const Figures& figures) {
  Json json = Json::object();
  for (const auto& [role, uses] : figures.breakdown.threads) {
    for (const auto& [name, use] : uses) {
      json[role][name] = {{"threads", use.threads},
                          {"cores", use.cores},
                          {"busiest_cores", use.busiest_cores},
                          {"waiting_cores", use.waiting_cores},
                          {"us_per_decision", figures.microseconds_per_decision(use.running)}};
    }
  }
  return json;
}

Json refusals(const Tally& tally) {
  Json json = Json::object();
  for (const auto& [reason, count] : tally.refusals) {
    json[std::string(name_of(reason))] = count;
  }
  return json;
}

Json bytes(const Figures& figures) {
  const LoggedTotals& logged = figures.logged;
  return {{"records", logged.record_bytes},
          {"union", logged.union_bytes},
          {"fetched", logged.fetched_bytes},
          {"samples", figures.sample_bytes()},
          {"stored", figures.stored_bytes},
          {"fetched_over_union", logged.over_union(logged.fetched_bytes)},
          {"records_over_union", logged.over_union(logged.record_bytes)}};
}

Json roles(const Usage& usage) {
  Json json = Json::object();
  for (const auto& [name, role] : usage.roles) {
    json[name] = {{"processes", role.processes},
                  {"cpu_s", seconds(role.cpu)},
                  {"cores", usage.cores(role.cpu)},
                  {"busiest_cores", usage.cores(role.busiest_cpu)},
                  {"peak_memory_bytes", role.peak_memory}};
  }
  return json;
}

Json series(const Figures& figures) {
  const std::vector<uint64_t> backlog = figures.tally.backlog();
  Json json = Json::array();
  for (size_t i = 0; i < backlog.size(); ++i) {
    const Second& second = figures.tally.series[i];
    json.push_back({{"offered", second.offered},
                    {"saved", second.saved},
                    {"refused", second.refused},
                    {"backlog", backlog[i]},
                    {"p99_ms", p99_of(second.waits)},
                    {"memory_bytes", figures.usage.memory_after(i)}});
  }
  return json;
}

Json overload(const Figures& figures) {
  if (!figures.traffic.has_peak()) {
    return nullptr;
  }
  const std::optional<Duration> recovery = figures.recovery_time();
  return {{"peak_offered_hz", figures.traffic.peak_rate()},
          {"peak_saved_hz", figures.peak_saved_rate()},
          {"drain_s", seconds(figures.drain_time())},
          {"recovery_s", recovery ? Json(seconds(*recovery)) : Json()}};
}

Json verification(const Figures& figures) {
  if (!figures.verified) {
    return {{"skipped", true}};
  }
  return {{"skipped", false},
          {"records", figures.verified->records},
          {"values_checked", figures.verified->values_checked},
          {"faults", figures.verified->faults.count},
          {"seconds", seconds(figures.verify_time)}};
}

}  // namespace

std::string to_json(const Figures& figures) {
  const Tally& tally = figures.tally;
  const Json json{
      {"profile", figures.profile},
      {"cluster", cluster(figures)},
      {"traffic", traffic(figures.traffic)},
      {"run", figures.run.value},
      {"series", series(figures)},
      {"generator",
       {{"clients", figures.clients},
        {"send_lag", spread(tally.send_lag)},
        {"held_back_s", seconds(tally.held_back)},
        {"limited", figures.generator_limited()}}},
      {"roles", roles(figures.usage)},
      {"threads", threads(figures)},
      {"died", figures.usage.died},
      {"shared_memory_bytes", figures.usage.shared_memory},
      {"offered", tally.total(&Second::offered)},
      {"saved", tally.total(&Second::saved)},
      {"incomplete", tally.incomplete},
      {"refused", tally.total(&Second::refused)},
      {"refusals", refusals(tally)},
      {"refused_by_kind", by_kind(tally.refused_by_kind, std::identity{})},
      {"unanswered", figures.unanswered()},
      {"waits", waits(tally.waits)},
      {"apart", apart(figures)},
      {"stages", stages(figures.breakdown)},
      {"network", network(figures)},
      {"bytes", bytes(figures)},
      {"fragments_per_s", figures.per_second(figures.logged.fragments)},
      {"record_gb_per_s", figures.gb_per_second(figures.logged.record_bytes)},
      {"samples_gb_per_s", figures.gb_per_second(figures.sample_bytes())},
      {"stored_gb_per_s", figures.stored_bytes ? Json(figures.gb_per_second(*figures.stored_bytes)) : Json()},
      {"overload", overload(figures)},
      {"verify", verification(figures)},
      {"failed_checks", figures.failed_checks()},
      {"shortfalls", figures.shortfalls()},
      {"held", figures.shortfalls().empty()},
      {"saved_hz", figures.saved_rate()}};
  return json_text(json);
}

}  // namespace pluck
