#include "output/record_json.h"

namespace pluck {
namespace {

constexpr size_t flush_bytes = 1U << 20;

void append_modules(Text& text, const ModuleList& modules) {
  append(text, R"("modules":[)");
  std::string_view separator;
  for (const ModuleId module : modules) {
    append_all(text, std::exchange(separator, ","), module.value);
  }
  append(text, "]");
}

/// The members `key`, `type` and `t`, each with its comma.
void append_identity(Text& text, const Decision& decision) {
  append(text, R"("key":)");
  append_json_string(text, decision.key);
  if (!decision.type.empty()) {
    append(text, R"(,"type":)");
    append_json_string(text, decision.type);
  }
  append_all(text, R"(,"t":)", nanoseconds(decision.t), ",");
}

struct SelectorWriter {
  Text& text;

  void operator()(const ListedModules& listed) const { append_modules(text, listed.modules); }
  void operator()(AllModules /*all*/) const { append(text, R"("modules":"all")"); }
  void operator()(RandomModules random) const {
    append_all(text, R"("random":{"count":)", random.count, "}");
  }
  void operator()(SequentialModules next) const {
    append_all(text, R"("sequential":{"count":)", next.count, "}");
  }
  void operator()(const ActiveModules& active) const {
    append(text, R"("activity":{"hits":[)");
    std::string_view separator;
    for (const Hit& hit : active.hits) {
      append_all(text, std::exchange(separator, ","), R"({"link":)", hit.link.value, R"(,"t":)",
                 nanoseconds(hit.t), R"(,"charge":)", hit.charge, "}");
    }
    append_all(text, R"(],"neighbours":)", active.neighbours, "}");
  }
};

void append_outline(Text& text, const Record& record) {
  append_selection(text, record.window(), record.accepted.modules);
  append(text, record.complete() ? R"(,"complete":true)" : R"(,"complete":false)");
}

/// Leaves the object open.
void append_header(Text& text, const Record& record, bool with_decision) {
  append_all(text, R"({"run":)", run_of(record.accepted.trigger).value, R"(,"trigger":)", record.number(),
             ",");
  append_identity(text, record.accepted.decision);
  append_outline(text, record);
  if (record.is_dump()) {
    append(text, R"(,"dump":true)");
  }
  if (with_decision) {
    append(text, R"(,"decision":)");
    append_decision(text, record.accepted.decision);
  }
}

}  // namespace

void append_selection(Text& text, TimeRange window, const ModuleList& modules) {
  append_all(text, R"("begin":)", nanoseconds(window.begin), R"(,"end":)", nanoseconds(window.end), ",");
  append_modules(text, modules);
}

void append_decision(Text& text, const Decision& decision) {
  append(text, "{");
  append_identity(text, decision);
  append_all(text, R"("before":)", decision.before.count(), R"(,"after":)", decision.after.count(), ",");
  std::visit(SelectorWriter{text}, decision.selector);
  append(text, decision.dump ? R"(,"dump":true})" : "}");
}

void append_record_line(Text& text, const Record& record, bool with_decision) {
  append_header(text, record, with_decision);
  append(text, "}\n");
}

void RecordJsonWriter::begin_record(const Record& record) {
  text_.clear();
  append_header(text_, record, with_decisions_);
  begin_fragments(record);
}

void RecordJsonWriter::begin_peek(const Record& record) {
  text_.clear();
  append(text_, "{");
  append_outline(text_, record);
  begin_fragments(record);
}

void RecordJsonWriter::begin_fragments(const Record& record) {
  left_over_.clear();
  samples_ = detector_.samples_in(record.stretch());
  spans_ = spans_between(samples_, {});
  append(text_, R"(,"fragments":[)");
  is_first_ = true;
}

void RecordJsonWriter::begin_fragment(const Record& record, LinkId link) {
  separate();
  append_all(text_, R"({"link":)", link.value, R"(,"spans":[)");
  if (!record.complete()) {
    spans_ = spans_between(samples_, record.missing_on(link));
  }
  next_span_ = 0;
  is_first_ = true;
}

void RecordJsonWriter::on_samples(const Record& /*record*/, LinkId /*link*/, SampleRange range,
                                  ByteView samples) {
  const SampleRange span = spans_.at(next_span_);
  if (range.begin == span.begin) {
    separate();
    append_all(text_, R"({"first":)", span.begin.value, R"(,"count":)", span.size(), R"(,"samples":")");
  }
  if (range == span) {
    append_base64(text_, samples);
  } else {
    add_samples(samples);
  }
  if (range.end == span.end) {
    append_base64(text_, left_over_);
    left_over_.clear();
    append(text_, "\"}");
    ++next_span_;
  }
  if (text_.size() >= flush_bytes) {
    flush();
  }
}

void RecordJsonWriter::add_samples(ByteView samples) {
  for (; !left_over_.empty() && !samples.empty(); samples = samples.subspan(1)) {
    left_over_.push_back(samples.front());
    if (left_over_.size() == 3) {
      append_base64(text_, left_over_);
      left_over_.clear();
    }
  }
  const ByteView tail = samples.last(samples.size() % 3);
  append_base64(text_, samples.first(samples.size() - tail.size()));
  left_over_.insert(left_over_.end(), tail.begin(), tail.end());
}

void RecordJsonWriter::end_fragment(const Record& record, LinkId link) {
  append(text_, R"(],"missing":[)");
  is_first_ = true;
  for (const Gap& gap : gaps_within(samples_, record.missing_on(link))) {
    separate();
    fmt::format_to(fmt::appender(text_), FMT_COMPILE(R"({{"first":{},"count":{},"reason":"{}"}})"),
                   gap.range.begin.value, gap.range.size(), name_of(gap.reason));
  }
  append(text_, "]}");
  is_first_ = false;
}

void RecordJsonWriter::end_record(const Record& /*record*/) {
  append(text_, "]}\n");
  flush();
}

void RecordJsonWriter::separate() {
  if (!std::exchange(is_first_, false)) {
    append(text_, ",");
  }
}

void RecordJsonWriter::flush() {
  write_({text_.data(), text_.size()});
  text_.clear();
}

void write_peek_json(const Peek& peek, std::function<void(std::string_view)> write) {
  const Record record = peek.as_record();
  RecordJsonWriter writer(peek.detector, std::move(write));
  writer.begin_peek(record);
  peek.pass_fragments(record, writer);
  writer.end_record(record);
}

}  // namespace pluck
