// Arguments from Python. A wrong type raises TypeError, and a number that does not fit BadInput, naming the
// field. What a decision means is judged later, by the same code as for every other client.
#pragma once

#include <pybind11/pybind11.h>

#include "client/hit_batch.h"
#include "core/config.h"
#include "records/peek.h"

namespace pluck {

/// The most items that an iterable may have.
inline constexpr size_t max_listed = 1U << 20;

namespace py = pybind11;

/// From a list of pluck.Decision.
std::vector<Decision> decisions_from(const py::list& decisions);
/// It is asked only for a date, since an archive must be read to tell.
using ClockOffset = std::function<Duration()>;
/// From a pluck.Query, and the arguments of an excerpt, which may be None.
RecordQuery query_from(const py::handle& query, const py::handle& links, const py::handle& between,
                       const ClockOffset& clock_offset);
/// From a list of pluck.Region. Unlike decisions they are judged here, and `bytes` gets their size.
std::vector<PeekRequest> peeks_from(const py::list& regions, const Config& config, uint64_t& bytes);
/// Each may be None.
HitRequest hit_request_from(const py::handle& links, const py::handle& modules, const py::handle& begin,
                            const py::handle& end, const Config& config);
RunNumber run_from(const py::handle& run);

}  // namespace pluck
