#include "python/from_python.h"

#include <limits>
#include <utility>

#include "python/waiting.h"
#include "records/query_text.h"

namespace pluck {
namespace {

[[noreturn]] void wrong_type(const char* field, const char* wanted, const py::handle& value) {
  throw py::type_error(fmt::format("{} must be {}, not {}", field, wanted, Py_TYPE(value.ptr())->tp_name));
}

bool is_bool(const py::handle& value) {
  return PyBool_Check(value.ptr()) ||
         std::string_view(Py_TYPE(value.ptr())->tp_name).starts_with("numpy.bool");
}

/// A float is refused, since it cannot hold a detector time. So is a bool, or a mask would select modules 0
/// and 1.
template <class Integer>
Integer integer_from(const py::handle& value, const char* field) {
  if (!PyLong_CheckExact(value.ptr()) && (PyIndex_Check(value.ptr()) == 0 || is_bool(value))) {
    wrong_type(field, "an integer", value);
  }
  int overflow = 0;
  const int64_t number = PyLong_AsLongLongAndOverflow(value.ptr(), &overflow);
  if (PyErr_Occurred() != nullptr) {
    throw py::error_already_set();
  }
  if (overflow != 0 || !std::in_range<Integer>(number)) {
    throw Failure(bad_input("{} must be from {} to {}", field, std::numeric_limits<Integer>::min(),
                            std::numeric_limits<Integer>::max())
                      .value());
  }
  return static_cast<Integer>(number);
}

bool bool_from(const py::handle& value, const char* field) {
  if (!is_bool(value)) {
    wrong_type(field, "a bool", value);
  }
  return PyObject_IsTrue(value.ptr()) == 1;
}

DetectorTime time_from(const py::handle& value, const char* field) {
  return detector_time(integer_from<int64_t>(value, field));
}

std::string text_from(const py::handle& value, const char* field) {
  if (!py::isinstance<py::str>(value)) {
    wrong_type(field, "a str", value);
  }
  return py::reinterpret_borrow<py::str>(value);
}

/// pybind11's test for an iterable would call `__iter__` a second time, and swallow what that raises.
py::iterator iterator_from(const py::handle& values, const char* field) {
  try {
    if (!py::isinstance<py::str>(values) && !py::isinstance<py::bytes>(values)) {
      return py::iter(values);
    }
  } catch (const py::error_already_set& error) {
    if (!error.matches(PyExc_TypeError)) {
      throw;
    }
  }
  wrong_type(field, "a list", values);
}

template <class Take>
void for_each_in(const py::handle& values, const char* field, Take take) {
  size_t count = 0;
  for (py::iterator value = iterator_from(values, field); value != py::iterator::sentinel(); ++value) {
    if (++count > max_listed) {
      throw Failure(bad_input("{} has more than {} items", field, max_listed).value());
    }
    take(*value);
  }
}

ModuleList modules_from(const py::handle& values) {
  ModuleList modules;
  for_each_in(values, "modules",
              [&](py::handle value) { modules.emplace_back(integer_from<uint32_t>(value, "a module")); });
  return modules;
}

/// A decision may be submitted again, and must then be the same.
py::object lasting(py::object values, const char* field) {
  if (PyIter_Check(values.ptr()) != 0) {
    wrong_type(field, "a list that can be read again", values);
  }
  return values;
}

py::tuple tuple_from(const py::handle& value, const py::handle& type, const char* field, const char* wanted) {
  if (!py::isinstance(value, type)) {
    wrong_type(field, wanted, value);
  }
  return py::reinterpret_borrow<py::tuple>(value);
}

/// Decision and Hit are named tuples, whose fields are fastest to reach by their place.
class DecisionReader {
 public:
  Decision decision_from(const py::handle& value) const {
    const py::tuple fields = tuple_from(value, decision_, "a decision", "a pluck.Decision");
    return {.key = text_from(fields[0], "key"),
            .t = time_from(fields[1], "t"),
            .before = Duration{integer_from<int64_t>(fields[2], "before")},
            .after = Duration{integer_from<int64_t>(fields[3], "after")},
            .type = text_from(fields[5], "type"),
            .selector = selector_from(fields[4]),
            .dump = bool_from(fields[6], "dump")};
  }

 private:
  Selector selector_from(const py::handle& value) const {
    if (py::isinstance<py::str>(value) && text_from(value, "modules") == "all") {
      return AllModules{};
    }
    if (py::isinstance(value, random_)) {
      return RandomModules{integer_from<uint32_t>(value.attr("count"), "count")};
    }
    if (py::isinstance(value, sequential_)) {
      return SequentialModules{integer_from<uint32_t>(value.attr("count"), "count")};
    }
    if (py::isinstance(value, activity_)) {
      return activity_from(value);
    }
    return ListedModules{modules_from(lasting(py::reinterpret_borrow<py::object>(value), "modules"))};
  }

  ActiveModules activity_from(const py::handle& value) const {
    ActiveModules active{.neighbours = integer_from<uint32_t>(value.attr("neighbours"), "neighbours")};
    for_each_in(lasting(value.attr("hits"), "hits"), "hits", [&](py::handle hit) {
      const py::tuple fields = tuple_from(hit, hit_, "a hit", "a pluck.Hit");
      active.hits.push_back({LinkId{integer_from<uint32_t>(fields[0], "a hit's link")},
                             time_from(fields[1], "a hit's t"),
                             integer_from<int64_t>(fields[2], "a hit's charge")});
    });
    return active;
  }

  py::module_ types_ = py::module_::import("pluck._decisions");
  py::object decision_ = types_.attr("Decision");
  py::object random_ = types_.attr("Random");
  py::object sequential_ = types_.attr("Sequential");
  py::object activity_ = types_.attr("Activity");
  py::object hit_ = types_.attr("Hit");
};

RangeSet<uint64_t> numbers_from(const py::handle& values) {
  const auto number_from = [](const py::handle& value) -> uint64_t {
    return std::max<int64_t>(0, integer_from<int64_t>(value, "a trigger number"));
  };
  RangeSet<uint64_t> numbers;
  numbers.add({0, 1});  // No trigger has it, and it keeps an empty list from meaning all.
  if (PyRange_Check(values.ptr()) && integer_from<int64_t>(values.attr("step"), "a step") == 1) {
    const uint64_t begin = number_from(values.attr("start"));
    numbers.add({begin, std::max(begin, number_from(values.attr("stop")))});
    return numbers;
  }
  std::vector<uint64_t> listed;
  for_each_in(values, "triggers", [&](py::handle value) { listed.push_back(number_from(value)); });
  std::ranges::sort(listed);
  for (const uint64_t number : listed) {
    numbers.add({number, number + 1});
  }
  return numbers;
}

/// From nanoseconds, a datetime with a zone, or what parse_time() takes.
DetectorTime moment_from(const py::handle& value, const char* field, const ClockOffset& clock_offset) {
  const bool is_text = py::isinstance<py::str>(value);
  if (!is_text && !py::isinstance(value, py::module_::import("datetime").attr("datetime"))) {
    return time_from(value, field);
  }
  const std::string text = is_text ? text_from(value, field) : text_from(value.attr("isoformat")(), field);
  return or_raise(parse_time(text, clock_offset()).map_error([&](const Error& error) {
    return bad_input("{}: {}", field, error.message).value();
  }));
}

/// The same for one end of a query's range.
DetectorTime end_from(const py::handle& value, const char* field, const ClockOffset& clock_offset,
                      RecordQuery& query, bool& is_dated) {
  return moment_from(value, field, [&] {
    is_dated = !py::isinstance<py::str>(value) || is_date(text_from(value, field));
    return query.dates.clock_offset = clock_offset();
  });
}

void add_excerpt(RecordQuery& query, const py::handle& links, const py::handle& between,
                 const ClockOffset& clock_offset) {
  if (!links.is_none()) {
    for_each_in(links, "links", [&](py::handle value) {
      const LinkId link{std::min(integer_from<uint32_t>(value, "a link"), UINT32_MAX - 1)};
      query.excerpt.links.add({link, link + 1});
    });
    if (query.excerpt.links.empty()) {
      query.numbers = numbers_from(py::list());
    }
  }
  if (!between.is_none()) {
    std::vector<DetectorTime> times;
    for_each_in(between, "between", [&](py::handle value) {
      times.push_back(
          end_from(value, "between", clock_offset, query, query.dates.of_excerpt.at(times.size() % 2)));
    });
    if (times.size() != 2 || times[1] <= times[0]) {
      throw Failure(bad_input("between must be a time and a later one").value());
    }
    query.excerpt.between = {times[0], times[1]};
  }
}

RangeSet<uint64_t> places_from(const py::handle& values, const char* field, const char* item) {
  RangeSet<uint64_t> places;
  if (!values.is_none()) {
    for_each_in(values, field, [&](py::handle value) {
      const uint64_t place = integer_from<uint32_t>(value, item);
      places.add({place, place + 1});
    });
  }
  return places;
}

/// An empty list names no link, while None for both names all.
RangeSet<LinkId> chosen_links(py::handle given_links, py::handle given_modules, const Config& config) {
  const RangeSet<uint64_t> links = places_from(given_links, "links", "a link");
  const RangeSet<uint64_t> modules = places_from(given_modules, "modules", "a module");
  const bool names_any =
      !links.empty() || !modules.empty() || (given_links.is_none() && given_modules.is_none());
  return names_any ? or_raise(links_to_peek_at(modules, links, config.detector, config.uninstalled))
                   : RangeSet<LinkId>();
}

PeekRequest peek_from(const py::tuple& region, const Config& config) {
  PeekRequest request{chosen_links(region[3], region[4], config)};
  const Duration before{integer_from<int64_t>(region[1], "before")};
  const Duration after{integer_from<int64_t>(region[2], "after")};
  if (before < 0ns || after < 0ns) {
    throw Failure(bad_input("before and after must not be negative").value());
  }
  if (region[0].is_none()) {
    if (after > 0ns) {
      throw Failure(bad_input("the newest samples have nothing after them; give t, or only before").value());
    }
    request.newest = before > 0ns ? before : request.newest;
    return request;
  }
  // What is cut off here is refused all the same.
  const DetectorTime t =
      std::clamp(PyLong_CheckExact(region[0].ptr())
                     ? time_from(region[0], "t")
                     : moment_from(region[0], "t", [&] { return config.links.clock_offset; }),
                 detector_time(-1), end_of_time);
  request.window = {t - before, t + std::min(after, end_of_time + 1ns - t)};
  return request;
}

}  // namespace

std::vector<PeekRequest> peeks_from(const py::list& regions, const Config& config, uint64_t& bytes) {
  const py::object type = py::module_::import("pluck._peeks").attr("Region");
  std::vector<PeekRequest> requests;
  requests.reserve(regions.size());
  for (const py::handle region : regions) {
    requests.push_back(peek_from(tuple_from(region, type, "a region", "a pluck.Region"), config));
    bytes += or_raise(requests.back().checked_bytes(config.detector));
  }
  return requests;
}

HitRequest hit_request_from(const py::handle& links, const py::handle& modules, const py::handle& begin,
                            const py::handle& end, const Config& config) {
  const ClockOffset offset = [&] { return config.links.clock_offset; };
  return {chosen_links(links, modules, config),
          begin.is_none() ? std::nullopt : std::optional(moment_from(begin, "begin", offset)),
          end.is_none() ? std::nullopt : std::optional(moment_from(end, "end", offset))};
}

std::vector<Decision> decisions_from(const py::list& decisions) {
  const DecisionReader reader;
  std::vector<Decision> result;
  result.reserve(decisions.size());
  for (const py::handle decision : decisions) {
    result.push_back(reader.decision_from(decision));
  }
  return result;
}

RecordQuery query_from(const py::handle& query, const py::handle& links, const py::handle& between,
                       const ClockOffset& clock_offset) {
  RecordQuery result;
  const auto if_set = [&](const char* field, auto take) {
    if (const py::object value = query.attr(field); !value.is_none()) {
      take(value);
    }
  };
  TimeRange time{{}, DetectorTime::max()};
  std::array<bool, 2>& are_dates = result.dates.of_time;
  if_set("begin", [&](py::handle value) {
    time.begin = end_from(value, "begin", clock_offset, result, are_dates[0]);
  });
  if_set("end",
         [&](py::handle value) { time.end = end_from(value, "end", clock_offset, result, are_dates[1]); });
  if (time.end < time.begin) {
    throw Failure(bad_input("end is before begin").value());
  }
  if_set("at", [&](py::handle value) {
    time.begin = end_from(value, "at", clock_offset, result, are_dates[0]);
    are_dates[1] = are_dates[0];
    time.end = std::min(time.begin, DetectorTime::max() - 1ns) + 1ns;
  });
  if (time != TimeRange{{}, DetectorTime::max()}) {
    result.time = time;
  }
  result.incomplete = py::bool_(query.attr("incomplete"));
  if_set("triggers", [&](py::handle value) { result.numbers = numbers_from(value); });
  if_set("modules", [&](py::handle value) {
    result.modules = modules_from(value);
    if (result.modules.empty()) {
      result.numbers = numbers_from(py::list());
    }
  });
  if_set("type", [&](py::handle value) { result.type = text_from(value, "type"); });
  if_set("key", [&](py::handle value) { result.key = text_from(value, "key"); });
  if_set("dump", [&](py::handle value) { result.dump = bool_from(value, "dump"); });
  add_excerpt(result, links, between, clock_offset);
  return result;
}

RunNumber run_from(const py::handle& run) {
  return RunNumber{integer_from<uint32_t>(run, "run")};
}

}  // namespace pluck
