// Records as lines of JSON.
#pragma once

#include <functional>

#include "output/text.h"
#include "records/peek.h"
#include "records/sample_reader.h"

namespace pluck {

/// The members `begin`, `end` and `modules`.
void append_selection(Text& text, TimeRange window, const ModuleList& modules);
/// The object that `pluck submit --origin 0` takes for it.
void append_decision(Text& text, const Decision& decision);
/// The record without its fragments.
void append_record_line(Text& text, const Record& record, bool with_decision = false);

/// Writes whole records, a line each. A large record is handed on in parts, so it never lies in memory.
class RecordJsonWriter : public SampleSink {
 public:
  RecordJsonWriter(const Geometry& detector, std::function<void(std::string_view)> write,
                   bool with_decisions = false)
      : detector_(detector), write_(std::move(write)), with_decisions_(with_decisions) {}

  void begin_record(const Record& record) override;
  /// In its place, for samples that have no trigger.
  void begin_peek(const Record& record);
  void begin_fragment(const Record& record, LinkId link) override;
  void on_samples(const Record& record, LinkId link, SampleRange range, ByteView samples) override;
  void end_fragment(const Record& record, LinkId link) override;
  void end_record(const Record& record) override;

 private:
  void begin_fragments(const Record& record);
  void add_samples(ByteView samples);
  void separate();
  void flush();

  Geometry detector_;
  std::function<void(std::string_view)> write_;
  bool with_decisions_;
  Text text_;
  SampleRange samples_;
  SampleRanges spans_;
  size_t next_span_ = 0;
  /// Base64 takes three bytes at a time, and a span's parts may end anywhere.
  absl::InlinedVector<std::byte, 3> left_over_;
  bool is_first_ = true;  ///< Whether the list that is being written is still empty.
};

/// A line with a record's `begin`, `end`, `modules`, `complete` and `fragments`.
void write_peek_json(const Peek& peek, std::function<void(std::string_view)> write);

}  // namespace pluck
