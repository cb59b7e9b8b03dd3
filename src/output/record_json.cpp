#include "output/record_json.h"

namespace pluck {
namespace {

constexpr size_t flush_bytes = 1U << 20;

/// Leaves the object open.
void append_header(Text& text, const Record& record) {
  const Decision& decision = record.accepted.decision;
  append_all(text, R"({"run":)", run_of(record.accepted.trigger).value, R"(,"trigger":)", record.number(),
             R"(,"key":)");
  append_json_string(text, decision.key);
  if (!decision.type.empty()) {
    append(text, R"(,"type":)");
    append_json_string(text, decision.type);
  }
  append_all(text, R"(,"t":)", nanoseconds(decision.t), ",");
  append_selection(text, record.window(), record.accepted.modules);
  append(text, record.complete() ? R"(,"complete":true)" : R"(,"complete":false)");
}

}  // namespace

void append_selection(Text& text, TimeRange window, const ModuleList& modules) {
  append_all(text, R"("begin":)", nanoseconds(window.begin), R"(,"end":)", nanoseconds(window.end),
             R"(,"modules":[)");
  std::string_view separator;
  for (const ModuleId module : modules) {
    append_all(text, std::exchange(separator, ","), module.value);
  }
  append(text, "]");
}

void append_record_line(Text& text, const Record& record) {
  append_header(text, record);
  append(text, "}\n");
}

void RecordJsonWriter::begin_record(const Record& record) {
  text_.clear();
  left_over_.clear();
  spans_ = spans_between(detector_.samples_in(record.window()), {});
  append_header(text_, record);
  append(text_, R"(,"fragments":[)");
  is_first_ = true;
}

void RecordJsonWriter::begin_fragment(const Record& record, LinkId link) {
  separate();
  append_all(text_, R"({"link":)", link.value, R"(,"spans":[)");
  if (!record.complete()) {
    spans_ = spans_between(detector_.samples_in(record.window()), record.missing_on(link));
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
  for (const Gap& gap : record.missing_on(link)) {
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

}  // namespace pluck
