#pragma once

#include "format/message.h"
#include "log/selection.h"
#include "trigger/model/batch.h"

namespace pluck {

/// The decisions of a Submit that are in no batch yet. It can be cut between any two.
class Submissions {
 public:
  /// Nothing if the Submit does not even begin well.
  static std::optional<Submissions> of(const Message& submit);
  /// Turns rows back into what they were made from. That is a copy, so the batch may go.
  Submissions(const Batch& batch, Batch::Part part);

  uint32_t count() const { return count_; }
  size_t bytes() const { return rest_.size(); }

 private:
  friend class BatchMaker;
  Submissions(Bytes rest, uint32_t count) : rest_(std::move(rest)), count_(count) {}

  Bytes rest_;
  uint32_t count_;
};

/// The only way from clients' bytes to a Batch.
///
/// A batch is full at so many rows, windows or bytes that making or judging it takes about a millisecond,
/// whatever the decisions are like. The last row may pass those bounds, so every decision fits.
class BatchMaker {
 public:
  /// It expects that so many decisions, of so many bytes in all, are waiting.
  BatchMaker(std::shared_ptr<const RunSettings> settings, const Config& config, size_t decisions,
             size_t bytes);

  bool is_full() const;
  /// Takes decisions from the front, until the batch is full. A session's must be added in one go, and they
  /// make one part even if they are none. False if one is malformed: this call has then added no row.
  bool add(Peer session, Submissions& submissions);
  SharedBatch finish() &&;

 private:
  bool add_row(Decoder& decoder);
  uint16_t place_of_type(std::string_view type);
  void cut_at(uint32_t rows);

  const Config& config_;
  size_t most_rows_;
  size_t most_windows_;
  size_t windows_ = 0;
  Batch batch_;
  ModuleSelection selection_;
  std::vector<std::byte> encoded_;
  absl::flat_hash_map<std::string, uint16_t> type_places_;  ///< Of those beyond the first few.
};

/// The memory that these rows take in the batch.
size_t bytes_of(const Batch& batch, Batch::Part part);

}  // namespace pluck
