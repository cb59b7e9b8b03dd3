#include "python/hit_stream.h"

#include <pybind11/numpy.h>

#include "client/hit_follower.h"
#include "python/from_python.h"
#include "python/process_bound.h"

namespace pluck {
namespace {

/// It is used without the interpreter's lock.
class HitStream {
 public:
  HitStream(SharedTarget target, HitRequest request)
      : target_(std::move(target)),
        follower_(or_raise(HitFollower::start(target_->config, std::move(request)))) {}

  HitBatch next() {
    std::optional<HitBatch> batch;
    wait_interruptibly(never, [&](Instant until) {
      batch = or_raise(follower_->next(until));
      return batch.has_value();
    });
    return std::move(batch).value();
  }

 private:
  SharedTarget target_;
  std::unique_ptr<HitFollower> follower_;
};

template <class T>
py::array_t<T> take_column(std::vector<T>& values) {
  auto held = std::make_unique<std::vector<T>>(std::move(values));
  const py::capsule owner(held.get(), [](void* vector) { delete static_cast<std::vector<T>*>(vector); });
  const std::vector<T>& column = *held.release();
  return py::array_t<T>(std::ssize(column), column.data(), owner);
}

py::object hits_of(HitBatch batch) {
  const py::module_ types = py::module_::import("pluck._hits");
  const py::object range = py::module_::import("builtins").attr("range");
  const py::object make_unsearched = types.attr("Unsearched");
  const py::object make_slice = types.attr("Slice");
  py::list unsearched;
  for (const auto& [reason, links, channel, window] : batch.unsearched) {
    unsearched.append(make_unsearched(range(links.begin.value, links.end.value),
                                      channel ? py::object(py::int_(*channel)) : py::none(),
                                      nanoseconds(window.begin), nanoseconds(window.end), name_of(reason)));
  }
  py::list slices;
  for (const auto& [finder, name, window, is_unsure, rows] : batch.slices) {
    slices.append(make_slice(finder, name.series, name.number, nanoseconds(window.begin),
                             nanoseconds(window.end), is_unsure, range(rows.begin, rows.end)));
  }
  py::list silent;
  for (const LinkRange links : batch.silent.ranges) {
    silent.attr("extend")(range(links.begin.value, links.end.value));
  }
  HitColumns& hits = batch.hits;
  return types.attr("Hits")(take_column(hits.link), take_column(hits.channel), take_column(hits.t),
                            take_column(hits.samples), take_column(hits.peak), take_column(hits.charge),
                            nanoseconds(batch.watermark), unsearched, silent, slices);
}

}  // namespace

void bind_hit_stream(py::module_& module) {
  using Bound = ProcessBound<HitStream>;
  py::class_<Bound>(module, "HitStream")
      .def(py::init([](const SharedTarget& target, const py::handle& links, const py::handle& modules,
                       const py::handle& begin, const py::handle& end) {
        HitRequest request = hit_request_from(links, modules, begin, end, target->config);
        const Unlocked release;
        return std::make_unique<Bound>(target, std::move(request));
      }))
      .def("next", [](const Bound& stream) {
        HitBatch batch;
        {
          const Unlocked release;
          batch = stream->next();
        }
        const bool is_last = batch.is_last;
        return py::make_tuple(hits_of(std::move(batch)), is_last);
      });
}

}  // namespace pluck
