#include "tables/record_tables.h"

#include <array>

namespace pluck {
namespace {

/// In the order of Selector.
constexpr std::array<std::string_view, std::variant_size_v<Selector>> selector_names{
    "modules", "all", "random", "sequential", "activity"};

uint32_t count_in(const Selector& selector) {
  if (const auto* random = std::get_if<RandomModules>(&selector)) {
    return random->count;
  }
  const auto* sequential = std::get_if<SequentialModules>(&selector);
  return sequential != nullptr ? sequential->count : 0;
}

}  // namespace

RecordTables::RecordTables(TableFile& file, const RunInfo& run) : file_(file) {
  const Geometry& detector = run.settings.detector;
  file.attribute("format_version", tables_format);
  file.attribute("run", run.number.value);
  file.attribute("run_started_at", nanoseconds(run.started_at));
  file.attribute("run_comment", run.comment);
  file.attribute("modules", detector.modules);
  file.attribute("links_per_module", detector.links_per_module);
  file.attribute("channels", detector.channels);
  file.attribute("sample_period_ns", detector.sample_period.count());
}

void RecordTables::add(const Record& record) {
  PLUCK_CHECK(record.saved);
  const auto trigger = static_cast<int64_t>(record.number());
  const Decision& decision = record.accepted.decision;
  records_.run->add(run_of(record.accepted.trigger).value);
  records_.trigger->add(trigger);
  records_.key->add(decision.key);
  records_.type->add(decision.type);
  records_.t->add(nanoseconds(decision.t));
  records_.begin->add(nanoseconds(record.window().begin));
  records_.end->add(nanoseconds(record.window().end));
  records_.complete->add(static_cast<uint8_t>(record.complete()));
  for (const ModuleId module : record.accepted.modules) {
    modules_.trigger->add(trigger);
    modules_.module->add(module.value);
  }
  add_decision(record.accepted);
  for (const Gap& gap : record.missing) {
    gaps_.trigger->add(trigger);
    gaps_.link->add(gap.link.value);
    gaps_.first->add(gap.range.begin.value);
    gaps_.count->add(gap.range.size());
    gaps_.reason->add(name_of(gap.reason));
  }
}

void RecordTables::add_decision(const Accepted& accepted) {
  const auto trigger = static_cast<int64_t>(number_of(accepted.trigger));
  const Decision& decision = accepted.decision;
  const auto* active = std::get_if<ActiveModules>(&decision.selector);
  decisions_.trigger->add(trigger);
  decisions_.selector->add(selector_names.at(decision.selector.index()));
  decisions_.count->add(count_in(decision.selector));
  decisions_.neighbours->add(active != nullptr ? active->neighbours : 0U);
  decisions_.cursor->add(accepted.cursor);
  decisions_.dump->add(static_cast<uint8_t>(decision.dump));
  decisions_.key_length->add(static_cast<uint8_t>(decision.key.size()));
  decisions_.type_length->add(static_cast<uint8_t>(decision.type.size()));
  for (const Hit& hit : active != nullptr ? std::span(active->hits) : std::span<const Hit>()) {
    hits_.trigger->add(trigger);
    hits_.link->add(hit.link.value);
    hits_.t->add(nanoseconds(hit.t));
    hits_.charge->add(hit.charge);
  }
}

void write_livetime_table(TableFile& file, const Livetime& livetime) {
  file.attribute("livetime_begin", nanoseconds(livetime.span.begin));
  file.attribute("livetime_end", nanoseconds(livetime.span.end));
  file.attribute("livetime_open", livetime.open ? 1 : 0);
  TableFile::Column& types = file.texts("livetime/type", max_type_bytes);
  TableFile::Column& modules = file.numbers<int32_t>("livetime/module");
  std::map<std::string_view, TableFile::Column*> lengths;
  const auto add_length = [&](std::string_view name, Duration length) {
    TableFile::Column*& column = lengths[name];
    column = column != nullptr ? column : &file.numbers<int64_t>(fmt::format("livetime/{}", name));
    column->add(length.count());
  };
  const auto add_row = [&](const std::string& type, int32_t module, const TimeAccount& account) {
    types.add(type);
    modules.add(module);
    add_length("live", account.live);
    for (const auto& [cause, length] : account.dead) {
      // The column `module` is taken.
      add_length(cause == DeadCause::module ? "module_busy" : name_of(cause), length);
    }
    add_length("excluded", account.excluded);
    add_length("large_backlog", account.large_backlog);
  };
  for (const TypeLivetime& type : livetime.types) {
    int32_t module = -1;
    add_row(type.type, module, type.detector);
    for (const TimeAccount& account : type.modules) {
      add_row(type.type, ++module, account);
    }
  }
}

void write_lost_table(TableFile& file, const Losses& losses) {
  constexpr std::string_view samples = "samples";
  TableFile::Column& firsts = file.numbers<int64_t>("lost/first_trigger");
  TableFile::Column& lasts = file.numbers<int64_t>("lost/last_trigger");
  TableFile::Column& whats = file.texts("lost/what", samples.size());
  const auto add_rows = [&](const RangeSet<uint64_t>& numbers, std::string_view what) {
    for (const Range<uint64_t> range : numbers.ranges) {
      firsts.add(static_cast<int64_t>(range.begin));
      lasts.add(static_cast<int64_t>(range.end - 1));
      whats.add(what);
    }
  };
  add_rows(losses.records, "record");
  add_rows(losses.damaged, samples);
}

}  // namespace pluck
