#include "python/to_python.h"

#include <pybind11/numpy.h>
#include <pybind11/stl.h>

namespace pluck {
namespace {

py::object class_named(const char* name) {
  return py::module_::import("pluck").attr(name);
}

py::tuple tuple_of(std::span<const ModuleId> modules) {
  py::tuple result(modules.size());
  for (size_t i = 0; i < modules.size(); ++i) {
    result[i] = modules[i].value;
  }
  return result;
}

py::object range_of(SampleRange range) {
  return py::handle(reinterpret_cast<PyObject*>(&PyRange_Type))(range.begin.value, range.end.value);
}

py::tuple tuple_of(std::span<const Gap> gaps, const py::object& make) {
  py::tuple result(gaps.size());
  for (size_t i = 0; i < gaps.size(); ++i) {
    result[i] = make(gaps[i].link.value, range_of(gaps[i].range), name_of(gaps[i].reason));
  }
  return result;
}

py::list list_of(std::span<const LinkRange> runs) {
  py::list links;
  for (const LinkRange run : runs) {
    for (LinkId link = run.begin; link < run.end; ++link) {
      links.append(link.value);
    }
  }
  return links;
}

/// Nothing else shares the bytes, so the array may be written to.
py::array_t<uint16_t> take_array(Peek& peek) {
  const std::array<py::ssize_t, 3> shape{length_of(peek.links), peek.samples().size(),
                                         peek.detector.channels};
  auto bytes = std::make_unique<Bytes>(std::move(peek.bytes));
  const py::capsule owner(bytes.get(), [](void* held) { delete static_cast<Bytes*>(held); });
  return py::array_t<uint16_t>(shape, reinterpret_cast<const uint16_t*>(bytes.release()->data()), owner);
}

class RecordMaker {
 public:
  explicit RecordMaker(const Geometry& detector) : detector_(detector) {}

  py::object make(StreamedRecord& streamed) const {
    py::object record = make_record(streamed.record);
    if (!streamed.samples) {
      return record;
    }
    const SampleRange window = detector_.samples_in(streamed.record.stretch());
    const std::array<py::ssize_t, 3> shape{static_cast<py::ssize_t>(streamed.record.fragments(detector_)),
                                           window.size(), detector_.channels};
    const py::capsule owner(streamed.samples.get(), [](void* memory) { StreamedRecord::Free()(memory); });
    const py::array_t<uint16_t> values(shape, reinterpret_cast<uint16_t*>(streamed.samples.release()), owner);
    return waveforms_(record, python_detector_, range_of(window), values, chosen_links(streamed.record));
  }

 private:
  /// None for all.
  py::object chosen_links(const Record& record) const {
    return record.excerpt.links.empty() ? py::object(py::none()) : list_of(record.links(detector_));
  }

  py::object make_selector(const Accepted& accepted, const py::tuple& modules) const {
    const Selector& selector = accepted.decision.selector;
    if (const auto* listed = std::get_if<ListedModules>(&selector)) {
      return listed->modules == accepted.modules ? modules : tuple_of(listed->modules);
    }
    if (const auto* random = std::get_if<RandomModules>(&selector)) {
      return random_(random->count);
    }
    if (const auto* sequential = std::get_if<SequentialModules>(&selector)) {
      return sequential_(sequential->count);
    }
    if (const auto* active = std::get_if<ActiveModules>(&selector)) {
      py::tuple hits(active->hits.size());
      for (size_t i = 0; const Hit& hit : active->hits) {
        hits[i++] = hit_(hit.link.value, nanoseconds(hit.t), hit.charge);
      }
      return activity_(hits, active->neighbours);
    }
    return py::str("all");
  }

  py::object make_record(const Record& record) const {
    const py::tuple missing = tuple_of(record.missing, gap_);
    const Decision& decision = record.accepted.decision;
    const py::tuple modules = tuple_of(record.accepted.modules);
    return record_(run_of(record.accepted.trigger).value, record.number(), to_python(decision.key),
                   to_python(decision.type), nanoseconds(decision.t), nanoseconds(record.window().begin),
                   nanoseconds(record.window().end), modules, missing,
                   make_selector(record.accepted, modules), record.is_dump());
  }

  Geometry detector_;
  py::object python_detector_ = to_python(detector_);
  py::object record_ = class_named("Record");
  py::object gap_ = class_named("Gap");
  py::object random_ = class_named("Random");
  py::object sequential_ = class_named("Sequential");
  py::object activity_ = class_named("Activity");
  py::object hit_ = class_named("Hit");
  py::object waveforms_ = class_named("Waveforms");
};

}  // namespace

py::str to_python(std::string_view text) {
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size is passed too.
  PyObject* const decoded = PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "backslashreplace");
  if (decoded == nullptr) {
    throw py::error_already_set();
  }
  return py::reinterpret_steal<py::str>(decoded);
}

py::object to_python(const Geometry& detector) {
  return class_named("Detector")(detector.modules, detector.links_per_module, detector.channels,
                                 detector.sample_period.count());
}

py::object to_python(const LogState& state) {
  return class_named("RunState")(state.run.value, name_of(state.phase), state.counts.accepted,
                                 state.counts.saved, state.counts.refused);
}

py::object to_python(const BusyState& state) {
  const py::object everywhere = state.everywhere ? py::cast(name_of(*state.everywhere)) : py::none();
  return class_named("BusyState")(nanoseconds(state.at), name_of(state.phase), everywhere,
                                  py::frozenset(tuple_of(state.modules)));
}

py::list to_python(const std::vector<RunSummary>& runs) {
  const py::object make = class_named("Run");
  const auto time_of = [](std::optional<DetectorTime> time) {
    return time ? py::cast(nanoseconds(*time)) : py::none();
  };
  py::list result;
  for (const RunSummary& run : runs) {
    result.append(make(run.run.value, run.phase ? py::cast(name_of(*run.phase)) : py::none(),
                       time_of(run.started_at), time_of(run.stopped_at), run.saved, run.incomplete,
                       name_of(run.samples), run.is_cut_short, run.origin, to_python(run.lacks),
                       to_python(run.comment)));
  }
  return result;
}

py::list to_python(std::span<const Outcome> outcomes, const py::list& decisions) {
  const py::object make = class_named("Outcome");
  const py::str accepted("accepted");
  const py::str saved("saved");
  const py::str refused("refused");
  const py::str unknown("unknown");
  py::list result;
  for (const Outcome& outcome : outcomes) {
    const py::object decision = decisions[result.size()];
    const uint32_t run = run_of(outcome.trigger).value;
    switch (outcome.kind) {
      case DecisionEvent::Kind::accepted:
        result.append(make(decision, accepted, run, number_of(outcome.trigger)));
        break;
      case DecisionEvent::Kind::saved:
        result.append(make(decision, saved, run, number_of(outcome.trigger), outcome.complete));
        break;
      case DecisionEvent::Kind::refused:
        result.append(
            make(decision, refused, 0, 0, false, name_of(outcome.reason), to_python(outcome.detail)));
        break;
      case DecisionEvent::Kind::unknown:
        result.append(make(decision, unknown, 0, 0, false, py::none(), to_python(outcome.detail)));
        break;
    }
  }
  return result;
}

py::list to_python(std::vector<StreamedRecord> records, const Geometry& detector) {
  const RecordMaker maker(detector);
  py::list result;
  for (StreamedRecord& record : records) {
    result.append(maker.make(record));
  }
  return result;
}

py::list to_python(std::vector<PeekResult> peeks, const Geometry& detector) {
  const py::object make = class_named("Peek");
  const py::object gap = class_named("Gap");
  const py::object python_detector = to_python(detector);
  py::list result;
  for (PeekResult& peek : peeks) {
    result.append(
        peek ? make(py::make_tuple(nanoseconds(peek->window.begin), nanoseconds(peek->window.end)),
                    tuple_of(peek->missing, gap), python_detector, range_of(peek->samples()),
                    take_array(*peek), list_of(peek->links.ranges))
             : class_named(peek.error().is_busy ? "Busy" : "PluckError")(to_python(peek.error().message)));
  }
  return result;
}

}  // namespace pluck
