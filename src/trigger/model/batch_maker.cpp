#include "trigger/model/batch_maker.h"

#include "core/limit.h"
#include "format/trigger_messages.h"
#include "trigger/model/candidate.h"

namespace pluck {
namespace {

constexpr Limit row_limit{"rows of a batch", 1024};
constexpr Limit window_limit{"windows of a batch", 8192};
/// For decisions with many hits.
constexpr size_t most_bytes = 256U << 10;
/// No sum of such windows overflows.
constexpr int64_t most_summed_samples = 1 << 28;
constexpr size_t usual_windows_per_row = 5;
constexpr size_t usual_types = 8;

/// Calls `visit` with each column that has one element for each row.
void for_each_column(Batch& batch, auto visit) {
  visit(batch.tags);
  visit(batch.traits);
  visit(batch.types);
  visit(batch.ids);
  visit(batch.fingerprints);
  visit(batch.windows);
  visit(batch.samples);
}

}  // namespace

/// A decision's bytes go into the log as they came, so all spoken versions must encode it alike.
std::optional<Submissions> Submissions::of(const Message& submit) {
  static_assert(boost::pfr::tuple_size_v<Submit> == 1 && boost::pfr::tuple_size_v<Submission> == 2);
  static_assert(boost::pfr::tuple_size_v<Decision> == 8);
  Decoder decoder(submit.body.view());
  uint32_t count = 0;
  decoder.get(count);
  if (!decoder.ok() || count > max_submit_decisions) {
    return std::nullopt;
  }
  const size_t rest = decoder.rest().size();
  return Submissions(submit.body.slice(submit.body.size() - rest, rest), count);
}

Submissions::Submissions(const Batch& batch, Batch::Part part) : count_(part.end - part.begin) {
  Encoder encoder(stored_version);
  for (uint32_t row = part.begin; row < part.end; ++row) {
    encoder.put(batch.tags[row]);
    encoder.put_encoded(batch.encoded_of(row));
  }
  rest_ = Bytes::copy_of(encoder.view());
}

BatchMaker::BatchMaker(std::shared_ptr<const RunSettings> settings, const Config& config, size_t decisions,
                       size_t bytes)
    : config_(config),
      most_rows_(row_limit()),
      most_windows_(window_limit()),
      batch_{.settings = std::move(settings)},
      selection_(*batch_.settings) {
  const size_t bytes_per_row = bytes / std::max<size_t>(decisions, 1) + 1;
  const size_t rows = std::min({decisions, most_rows_, most_bytes / bytes_per_row + 1});
  for_each_column(batch_, [&](auto& column) { column.reserve(rows); });
  batch_.module_starts.reserve(rows + 1);
  batch_.modules.reserve(rows * usual_windows_per_row);
  batch_.encoded_starts.reserve(rows + 1);
  encoded_.reserve(rows * bytes_per_row);
}

bool BatchMaker::is_full() const {
  return batch_.size() >= most_rows_ || windows_ >= most_windows_ || encoded_.size() >= most_bytes;
}

bool BatchMaker::add(Peer session, Submissions& submissions) {
  const uint32_t first = batch_.size();
  if (batch_.parts.empty() || batch_.parts.back().session != session) {
    batch_.parts.push_back({session, first, first});
  }
  Decoder decoder(submissions.rest_.view());
  bool is_sound = true;
  for (; is_sound && submissions.count_ > 0 && !is_full(); --submissions.count_) {
    is_sound = add_row(decoder);
  }
  const size_t rest = decoder.rest().size();
  if (!is_sound || (submissions.count_ == 0 && rest > 0)) {
    cut_at(first);
    return false;
  }
  submissions.rest_ = submissions.rest_.slice(submissions.bytes() - rest, rest);
  batch_.parts.back().end = batch_.size();
  return true;
}

bool BatchMaker::add_row(Decoder& decoder) {
  uint64_t tag = 0;
  decoder.get(tag);
  std::optional<Candidate> row = read_row(decoder, selection_, config_);
  if (!row) {
    return false;
  }
  if (row->validity != Validity::valid) {
    batch_.problems[batch_.size()] = std::move(row->problem);
  } else if (row->is_dump || row->samples.size() > most_summed_samples) {
    batch_.sums.reset();
  } else if (batch_.sums) {
    *batch_.sums = *batch_.sums + sums_of(*row);
  }
  if (row->takes_all) {
    row->modules.clear();
  }
  batch_.tags.push_back(tag);
  batch_.traits.push_back(*row);
  batch_.types.push_back(place_of_type(row->validity == Validity::malformed ? "" : type_in(row->encoded)));
  batch_.ids.push_back(row->id);
  batch_.fingerprints.push_back(row->fingerprint);
  batch_.windows.push_back(row->window);
  batch_.samples.push_back(row->samples);
  batch_.modules.insert(batch_.modules.end(), row->modules.begin(), row->modules.end());
  batch_.module_starts.push_back(batch_.modules.size());
  encoded_.insert(encoded_.end(), row->encoded.begin(), row->encoded.end());
  batch_.encoded_starts.push_back(encoded_.size());
  windows_ += row->modules.size() + row->sequential;
  return true;
}

uint16_t BatchMaker::place_of_type(std::string_view type) {
  std::vector<std::string>& names = batch_.type_names;
  const auto few = std::span(names).first(std::min(names.size(), usual_types));
  size_t place = std::ranges::find(few, type) - few.begin();
  if (place == usual_types) {
    place = type_places_.try_emplace(std::string(type), names.size()).first->second;
  }
  if (place == names.size()) {
    names.emplace_back(type);
  }
  return place;
}

void BatchMaker::cut_at(uint32_t rows) {
  for_each_column(batch_, [&](auto& column) { column.resize(rows); });
  batch_.module_starts.resize(rows + 1);
  batch_.modules.resize(batch_.module_starts.back());
  batch_.encoded_starts.resize(rows + 1);
  encoded_.resize(batch_.encoded_starts.back());
  absl::erase_if(batch_.problems, [&](const auto& problem) { return problem.first >= rows; });
}

/// It may have become full long before the rows that were expected, and bytes_of() counts no spare room.
SharedBatch BatchMaker::finish() && {
  for_each_column(batch_, [](auto& column) { column.shrink_to_fit(); });
  batch_.module_starts.shrink_to_fit();
  batch_.modules.shrink_to_fit();
  batch_.encoded_starts.shrink_to_fit();
  encoded_.shrink_to_fit();
  const auto encoded = std::make_shared<const std::vector<std::byte>>(std::move(encoded_));
  batch_.encoded = Bytes(encoded, *encoded);
  return std::make_shared<const Batch>(std::move(batch_));
}

size_t bytes_of(const Batch& batch, Batch::Part part) {
  constexpr size_t per_row = 2 * sizeof(uint64_t) + sizeof(Batch::Traits) + sizeof(uint16_t) +
                             sizeof(DecisionId) + sizeof(TimeRange) + sizeof(SampleRange) +
                             2 * sizeof(uint32_t);
  constexpr size_t per_problem = 160;
  const size_t per_batch =
      2 * sizeof(Batch) + batch.type_names.size() * (sizeof(std::string) + max_type_bytes);
  const size_t rows = part.end - part.begin;
  return rows *
             (per_row + (batch.problems.empty() ? 0 : per_problem * batch.problems.size() / batch.size())) +
         sizeof(ModuleId) * (batch.module_starts[part.end] - batch.module_starts[part.begin]) +
         (batch.encoded_starts[part.end] - batch.encoded_starts[part.begin]) +
         per_batch / std::max<size_t>(batch.parts.size(), 1);
}

}  // namespace pluck
