// pluck._native, which python/pluck/_native.pyi describes.
#include <pybind11/stl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "archive/worker_process.h"
#include "client/run_search.h"
#include "config/load.h"
#include "output/livetime_json.h"
#include "python/batch_peeker.h"
#include "python/from_python.h"
#include "python/hit_stream.h"
#include "python/process_bound.h"
#include "python/query_options.h"
#include "python/to_python.h"

namespace pluck {
namespace {

using BoundSubmitter = ProcessBound<BatchSubmitter>;

template <class Work>
auto unlocked(Work work) {
  const Unlocked release;
  return work();
}

/// Each call has a client of its own, so calls may overlap, and one that is interrupted leaves nothing
/// behind.
template <class T, class... Arguments>
T call(const Target& target, Result<T> (Client::*method)(const Arguments&...),
       const Arguments&... arguments) {
  return unlocked([&] { return or_raise((*interruptible_client(target).*method)(arguments...)); });
}

void translate(std::exception_ptr exception) {  // NOLINT(performance-unnecessary-value-param)
  try {
    std::rethrow_exception(exception);
  } catch (const Failure& failure) {
    const char* name = failure.kind() == Error::Kind::bad_input ? "BadInput" : "PluckError";
    PyErr_SetObject(py::module_::import("pluck").attr(name).ptr(), to_python(failure.what()).ptr());
  }
}

SharedTarget load_target(const std::string& file, double patience) {
  return std::make_shared<Target>(or_raise(load_config(file)), from_seconds(patience));
}

std::string livetime_of(const ReadTarget& target, const py::handle& run, bool intervals) {
  const RunNumber number = run_from(run);
  return unlocked([&] {
    const std::unique_ptr<Reader> reader = interruptible_reader(target);
    const RunWatch watch = or_raise(RunWatch::open(*reader, number));
    or_raise(check_whole(watch.run(), watch.losses()));
    return livetime_json(watch.livetime(intervals ? LivetimeDetail::intervals : LivetimeDetail::totals));
  });
}

std::vector<uint32_t> runs_for(const ReadTarget& target, const RecordQuery& query) {
  std::vector<uint32_t> runs;
  for (const RunNumber run : or_raise(runs_to_search(*interruptible_reader(target), query))) {
    runs.push_back(run.value);
  }
  return runs;
}

RecordQuery query_for(const ReadTarget& target, const py::handle& run, const py::handle& query,
                      const py::handle& links, const py::handle& between) {
  return query_from(query, links, between, [&] {
    const std::optional<RunNumber> number = run.is_none() ? std::nullopt : std::optional(run_from(run));
    return unlocked([&] { return target.clock_offset(number); });
  });
}

void bind_read_targets(py::module_& module) {
  py::class_<RecordQuery>(module, "RecordQuery").def("as_options", &as_options);
  py::class_<ReadTarget, std::shared_ptr<ReadTarget>>(module, "ReadTarget")
      .def("livetime", &livetime_of)
      .def("query", &query_for)
      .def("runs_for", &runs_for, py::call_guard<Unlocked>())
      .def("runs", [](const ReadTarget& target) {
        return to_python(unlocked([&] { return or_raise(interruptible_reader(target)->runs()); }));
      });
  py::class_<ArchiveTarget, ReadTarget, std::shared_ptr<ArchiveTarget>>(module, "ArchiveTarget")
      .def(py::init([](const std::string& folder, const std::string& origin) {
        auto target = std::make_shared<ArchiveTarget>(ArchiveAddress{folder, origin});
        unlocked([&] { or_raise(target->open()); });
        return target;
      }));
}

void bind_target(py::module_& module) {
  py::class_<Target, ReadTarget, SharedTarget>(module, "Target")
      .def(py::init(&load_target))
      .def("detector", [](const Target& target) { return to_python(target.config.detector); })
      .def("now",
           [](const Target& target) { return nanoseconds(detector_now(target.config.links.clock_offset)); })
      .def("run_state", [](const Target& target) { return to_python(call(target, &Client::head).state); })
      .def("start_run",
           [](const Target& target, const py::str& comment) {
             return call(target, &Client::start_run, std::string(comment)).value;
           })
      .def("roll_run",
           [](const Target& target, const py::str& comment) {
             return call(target, &Client::roll_run, std::string(comment)).value;
           })
      .def("pause_run", [](const Target& target) { call(target, &Client::pause_run); })
      .def("resume_run", [](const Target& target) { call(target, &Client::resume_run); })
      .def("stop_run", [](const Target& target) { call(target, &Client::stop_run); });
}

auto open_stream(const std::shared_ptr<ReadTarget>& target, const py::handle& run, const RecordQuery& query,
                 bool with_samples, bool follow, int64_t stretch) {
  const RunNumber number = run_from(run);
  return unlocked([&] {
    return std::make_unique<ProcessBound<RecordStream>>(
        target, number, query, RecordStream::Options{with_samples, follow, Duration{stretch}});
  });
}

auto open_follower(const std::shared_ptr<ReadTarget>& target, const py::handle& run, const RecordQuery& query,
                   bool with_samples, bool from_now, bool forever) {
  const FollowOptions options{run.is_none() ? std::nullopt : std::optional(run_from(run)), from_now, forever};
  return unlocked(
      [&] { return std::make_unique<ProcessBound<FollowStream>>(target, query, options, with_samples); });
}

template <class Stream>
void bind_stream(py::module_& module, const char* name, auto open) {
  py::class_<ProcessBound<Stream>>(module, name)
      .def(py::init(open))
      .def("next_batch", [](const ProcessBound<Stream>& stream) {
        std::vector<StreamedRecord> batch = unlocked([&] { return stream->next_batch(); });
        return to_python(std::move(batch), stream->detector());
      });
}

void bind_submitter(py::module_& module) {
  const py::class_<SentBatch, std::shared_ptr<SentBatch>> opaque(module, "Batch");
  py::class_<BoundSubmitter>(module, "Submitter")
      .def(py::init([](const SharedTarget& target) {
        return unlocked([&] { return std::make_unique<BoundSubmitter>(target); });
      }))
      .def("send",
           [](const BoundSubmitter& self, const py::list& list) {
             std::vector<Decision> decisions = decisions_from(list);
             return unlocked([&] { return self->send(std::move(decisions)); });
           })
      .def("wait",
           [](const BoundSubmitter& self, const SentBatch& batch, bool final, std::optional<double> timeout) {
             const Instant deadline = timeout ? deadline_after(from_seconds(*timeout)) : never;
             return unlocked([&] { return self->wait(batch, final, deadline); });
           })
      .def("outcomes",
           [](const BoundSubmitter& self, const SentBatch& batch, const py::list& decisions) {
             return to_python(unlocked([&] { return self->outcomes(batch); }), decisions);
           })
      .def("busy_state", [](const BoundSubmitter& self) { return to_python(self->busy_state()); })
      .def("next_busy_state",
           [](const BoundSubmitter& self) {
             return to_python(unlocked([&] { return self->next_busy_state(); }));
           })
      .def(
          "wait_for_room", [](const BoundSubmitter& self) { self->wait_for_room(); },
          py::call_guard<Unlocked>())
      .def(
          "drain", [](const BoundSubmitter& self) { self->drain(); }, py::call_guard<Unlocked>())
      .def("close", [](const BoundSubmitter& self) { self->close(); }, py::call_guard<Unlocked>());
}

void bind_peeker(py::module_& module) {
  using BoundPeeker = ProcessBound<BatchPeeker>;
  const py::class_<PeekBatch, std::shared_ptr<PeekBatch>> opaque(module, "PeekBatch");
  py::class_<BoundPeeker>(module, "Peeker")
      .def(py::init([](const SharedTarget& target) {
        return unlocked([&] { return std::make_unique<BoundPeeker>(target); });
      }))
      .def("send",
           [](const BoundPeeker& self, const py::list& regions) {
             uint64_t bytes = 0;
             std::vector<PeekRequest> requests = peeks_from(regions, self->config(), bytes);
             return std::pair(unlocked([&] { return self->send(std::move(requests)); }), bytes);
           })
      .def("wait",
           [](const BoundPeeker& self, PeekBatch& batch, std::optional<double> timeout) {
             std::ignore = self->config();  // In a fork it would wait for ever, so this throws.
             const Instant deadline = timeout ? deadline_after(from_seconds(*timeout)) : never;
             return unlocked([&] { return batch.wait(deadline); });
           })
      .def("take", [](const BoundPeeker& self, PeekBatch& batch) {
        return to_python(batch.take(), self->config().detector);
      });
}

}  // namespace
}  // namespace pluck

PYBIND11_MODULE(_native, module) {
  // Standard output is for the program's own results.
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::stderr_sink_mt>()};
  pybind11::register_local_exception_translator(pluck::translate);
  module.attr("MAX_LISTED") = pluck::max_listed;
  module.def("set_worker_program", [](const std::string& path) { pluck::set_worker_program(path); });
  pluck::bind_read_targets(module);
  pluck::bind_target(module);
  pluck::bind_stream<pluck::RecordStream>(module, "RecordStream", &pluck::open_stream);
  pluck::bind_stream<pluck::FollowStream>(module, "FollowStream", &pluck::open_follower);
  pluck::bind_submitter(module);
  pluck::bind_peeker(module);
  pluck::bind_hit_stream(module);
}
