// pluck list and pluck get
#include <fmt/ranges.h>

#include "cli/read_options.h"
#include "cli/reading.h"
#include "client/known_losses.h"
#include "core/wording.h"
#include "output/fragment_text.h"
#include "output/record_json.h"

namespace pluck {
namespace {

constexpr size_t max_named_ranges = 8;

std::string describe_record(const Record& record, Duration clock_offset) {
  const Decision& decision = record.accepted.decision;
  return fmt::format("{:>8}  {}  {:>12.3f} us  {:<10}  {}{}  {}modules {}\n", record.number(),
                     in_utc(decision.t, clock_offset), seconds(record.window().size()) * 1e6,
                     record.complete() ? "complete" : "incomplete", printable(decision.key),
                     decision.type.empty() ? "" : " (" + printable(decision.type) + ")",
                     record.is_dump() ? "dump of " : "",
                     fmt::join(range_names(as_ranges<ModuleId>(record.accepted.modules)), ","));
}

std::string describe_decision(const Record& record) {
  Text text;
  append_decision(text, record.accepted.decision);
  return fmt::format("{:10}{}\n", "", fmt::to_string(text));
}

struct ListOptions : ReadOptions {
  bool with_decisions = false;

  void add_options_to(CLI::App& command) {
    add_filters_to(command);
    command.add_flag("--decisions", with_decisions, "Also print each record's decision, with its hits");
  }

  std::string describe(const Record& record, Duration offset_of_run) const {
    return (spans_runs() ? fmt::format("run {:<6}", run_of(record.accepted.trigger).value) : "") +
           describe_record(record, offset_of_run) + (with_decisions ? describe_decision(record) : "");
  }
};

Result<> list(const Source& source, const ListOptions& options) {
  Result<RecordQuery> query = options.query();
  PLUCK_TRY(query);
  query->with_packs = false;
  const Result<std::unique_ptr<Reader>> client = source.open();
  PLUCK_TRY(client);
  Text text;
  const auto print = [&](const RunInfo& run, const Record& record) {
    text.clear();
    if (options.json) {
      append_record_line(text, record, options.with_decisions);
    } else {
      append(text, options.describe(record, run.clock_offset));
    }
    print_bulk({text.data(), text.size()});
    return Result<>();
  };
  const Result<std::optional<std::string>> losses = find_known_losses(**client);
  PLUCK_TRY(losses);
  RecordQuery search = *query;
  search.incomplete = false;  // The log does not tell which runs have lost packs.
  return options.for_each_run(**client, search, [&](const RunInfo& run) -> Result<> {
    RunInfo doubted = run;
    // The monitor may not have come to this run yet.
    doubted.later_losses.doubts_all = losses->has_value();
    Losses since;
    const Result<> read = (*client)->read_records(doubted, *query, [&](const Record& record) {
      since.damaged.add({record.number(), record.number() + (has_lost_samples(record) ? 1 : 0)});
      return print(run, record);
    });
    // The list itself lacks nothing for these.
    if (const Result<> whole = check_whole(run, since); !whole) {
      fmt::print(stderr, "pluck: {}\n", whole.error().message);
    }
    return read;
  });
}

struct GetOptions : ListOptions {
  /// Prints what is left of records that have lost a pack. It is off so that a record that is printed is
  /// always the one that was saved; turn it on to rescue samples. See journal/lost-packs-are-gaps.md.
  bool with_damaged = false;
};

/// Prints each record, and remembers which there were.
class RecordPrinter final : public RecordJsonWriter {
 public:
  RecordPrinter(const Geometry& detector, const GetOptions& options)
      : RecordJsonWriter(
            detector,
            [this](std::string_view text) {
              print_bulk(text);
              is_in_line_ = !text.ends_with('\n');
            },
            options.with_decisions),
        detector_(detector),
        options_(options) {}

  std::vector<Record> prepare(Record record) override {
    return has_lost_samples(record) && !options_.with_damaged ? std::vector<Record>()
                                                              : SampleSink::prepare(std::move(record));
  }

  /// Keeps a record that was cut off from spoiling the next line.
  Result<> on_unreadable(const Record& record, Error error) override {
    if (std::exchange(is_in_line_, false)) {
      print_bulk("\n");
    }
    return RecordJsonWriter::on_unreadable(record, std::move(error));
  }

  void end_record(const Record& record) override {
    RecordJsonWriter::end_record(record);
    printed_.add({record.number(), record.number() + 1});
  }

  void print_readable(const Record& record, Duration clock_offset) {
    print_bulk(options_.describe(record, clock_offset) + describe_fragments(record, detector_));
    printed_.add({record.number(), record.number() + 1});
  }

  const RangeSet<uint64_t>& printed() const { return printed_; }

 private:
  Geometry detector_;
  const GetOptions& options_;
  RangeSet<uint64_t> printed_;
  bool is_in_line_ = false;
};

Result<> check_all_found(const RangeSet<uint64_t>& wanted, const RangeSet<uint64_t>& found,
                         const RunInfo& run) {
  const RangeSet<uint64_t> missing = wanted - found;
  if (missing.empty()) {
    return {};
  }
  const RangeSet<uint64_t> dumps = missing & run.open_dumps;
  return failure("run {} has no record {}{}", run.number, some_of(range_names(missing), max_named_ranges),
                 dumps.empty() ? "" : "; " + not_saved_yet(dumps));
}

Result<> add_existing(Reader& client, const RunInfo& run, const RangeSet<uint64_t>& numbers,
                      RangeSet<uint64_t>& found) {
  if (numbers.empty()) {
    return {};
  }
  const auto add = [&](const Record& record) {
    found.add({record.number(), record.number() + 1});
    return Result<>();
  };
  Losses losses;  // So that a short list of gaps is no error.
  PLUCK_TRY(
      client.read_records(run, {.numbers = numbers, .with_packs = false, .as_saved = true}, add, &losses));
  return check_whole(run, losses);
}

Result<> check_all_exist(Reader& client, const RunInfo& run, const RangeSet<uint64_t>& numbers) {
  RangeSet<uint64_t> found;
  PLUCK_TRY(add_existing(client, run, numbers, found));
  return check_all_found(numbers, found, run);
}

Result<> check_each_exists_in_some_run(Reader& client, const ReadOptions& options,
                                       const RangeSet<uint64_t>& numbers) {
  if (numbers.empty()) {
    return {};
  }
  RangeSet<uint64_t> found;
  PLUCK_TRY(options.for_each_run(client, {.numbers = numbers}, [&](const RunInfo& run) {
    return add_existing(client, run, numbers - found, found);
  }));
  const RangeSet<uint64_t> missing = numbers - found;
  return missing.empty() ? Result<>()
                         : failure("no run has a record {}", some_of(range_names(missing), max_named_ranges));
}

/// Returns the numbers of those that it has printed.
Result<RangeSet<uint64_t>> print_records(Reader& client, const RunInfo& run, const RecordQuery& query,
                                         const GetOptions& options) {
  PLUCK_TRY(check_not_released(run));
  RecordPrinter printer(run.settings.detector, options);
  HeaderSink readable([&](const Record& record) { printer.print_readable(record, run.clock_offset); },
                      quick_survey_bytes);
  SampleSink& sink = options.json ? static_cast<SampleSink&>(printer) : readable;
  Losses losses;
  PLUCK_TRY(again_after_loss([&] {
    const uint64_t next = printer.printed().empty() ? 1 : printer.printed().ranges.back().end;
    return client.read_samples(run, query.from(next), sink, &losses);
  }));
  if (options.json && !options.with_damaged && !losses.damaged.empty()) {
    return loss("{}. --with-damaged prints what is left of records that lack samples",
                check_whole(run, losses).error().message);
  }
  return check_whole(run, losses).map([&] { return printer.printed(); });
}

Result<> get(const Source& source, const GetOptions& options) {
  const Result<RecordQuery> query = options.query();
  PLUCK_TRY(query);
  if (query->numbers.empty() && !options.has_filter()) {
    return bad_input("say which records to get: trigger numbers, ranges such as 1-500, or a filter");
  }
  const Result<std::unique_ptr<Reader>> client = source.open();
  PLUCK_TRY(client);
  RangeSet<uint64_t> wanted = query->numbers;
  wanted.remove({0, options.has_trigger_file() ? 1U : 0U});  // An empty file asks for nothing.
  RangeSet<uint64_t> all_printed;
  const auto get_from = [&](const RunInfo& run) -> Result<> {
    const Result<RangeSet<uint64_t>> printed = print_records(**client, run, *query, options);
    PLUCK_TRY(printed);
    all_printed.add(*printed);
    if (options.spans_runs()) {
      return {};
    }
    if (!options.has_filter()) {
      return check_all_found(wanted, *printed, run);
    }
    if (printed->empty()) {
      return failure("no record of run {} matches", run.number);
    }
    return check_all_exist(**client, run, wanted - *printed);
  };
  PLUCK_TRY(options.for_each_run(**client, *query, get_from));
  if (!options.spans_runs()) {
    return {};
  }
  return all_printed.empty() ? failure("no record of any run matches")
                             : check_each_exists_in_some_run(**client, options, wanted - all_printed);
}

void describe(CommandLine& line) {
  auto listing = std::make_shared<ListOptions>();
  listing->add_options_to(
      add_run_reading(line, "list", "List a run's saved records", listing,
                      [listing](const Source& source) { return list(source, *listing); }));
  auto getting = std::make_shared<GetOptions>();
  CLI::App& command = add_run_reading(line, "get", "Print records; with --json, their samples too", getting,
                                      [getting](const Source& source) { return get(source, *getting); });
  getting->add_options_to(command);
  getting->add_excerpt_to(command);
  command.add_flag("--with-damaged", getting->with_damaged,
                   "With --json, also print records that have lost samples from storage");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
