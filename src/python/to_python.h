// Results as the plain Python classes of python/pluck, whose fields are given here in order.
#pragma once

#include <pybind11/pybind11.h>

#include "python/batch_submitter.h"
#include "python/record_stream.h"
#include "records/peek.h"

namespace pluck {

namespace py = pybind11;

/// Bytes that are not UTF-8, as in a key from a C++ client, become escapes.
py::str to_python(std::string_view text);
py::object to_python(const Geometry& detector);
py::object to_python(const LogState& state);
py::object to_python(const BusyState& state);
py::list to_python(const std::vector<RunSummary>& runs);
py::list to_python(std::span<const Outcome> outcomes, const py::list& decisions);
/// A Waveforms, which takes over the samples, for each record that has them, and else a Record.
py::list to_python(std::vector<StreamedRecord> records, const Geometry& detector);
/// A Peek, which takes over the samples, or else the error.
py::list to_python(std::vector<PeekResult> peeks, const Geometry& detector);

}  // namespace pluck
