#include "play/decision_line.h"

#include "log/selection.h"
#include "play/json_fields.h"

namespace pluck {
namespace {

constexpr JsonFields<11> line_fields{
    "",
    {"key", "t", "before", "after", "modules", "random", "sequential", "activity", "send", "type", "dump"},
    4};
constexpr JsonFields<1> random_fields{"random.", {"count"}, 1};
constexpr JsonFields<1> sequential_fields{"sequential.", {"count"}, 1};
constexpr JsonFields<2> activity_fields{"activity.", {"hits", "neighbours"}, 1};
constexpr JsonFields<3> hit_fields{"activity.hits.", {"link", "t", "charge"}, 3};

/// A dump is written while its window lasts, so it goes when that begins, or as soon after as it may.
DetectorTime usual_send_time(const Decision& decision) {
  const TimeRange window = decision.window();
  return decision.dump ? std::clamp(window.end - max_dump_lead, window.begin, decision.t) : window.end;
}

/// Reads the fields of one line into it.
class LineReader {
 public:
  LineReader(DecisionLine& line, DetectorTime origin) : line_(line), origin_(origin) {}

  Result<> read(simdjson::ondemand::object& object) {
    return line_fields.read_object(
        object, [&](std::string_view name, JsonValue& value) { return read_field(name, value); });
  }

  Result<> schedule(DetectorTime now) {
    if (selector_name_.empty()) {
      return bad_input("there is no selector: give one of modules, random, sequential and activity");
    }
    PLUCK_TRY(check_decision(line_.decision));
    const DetectorTime send = send_.value_or(usual_send_time(line_.decision));
    if (send > now + max_send_delay) {
      const char* const cause = send_ ? "send" : (line_.decision.t > now + max_send_delay ? "t" : "after");
      return bad_input(
          "{}: is more than {} hours ahead; times count from the origin, so detector times need --origin 0",
          cause, max_send_delay / 1h);
    }
    line_.send = std::max(send, DetectorTime{});
    return {};
  }

 private:
  Result<> read_field(std::string_view name, JsonValue& value) {
    Decision& decision = line_.decision;
    if (name == "key") {
      return read_value(value, name, decision.key).map([&] { line_.has_key = true; });
    }
    if (name == "t" || name == "send") {
      return read_time(value, name, name == "t" ? decision.t : send_.emplace());
    }
    if (name == "before" || name == "after") {
      int64_t length = 0;
      PLUCK_TRY(read_value(value, name, length));
      (name == "before" ? decision.before : decision.after) = Duration{length};
      return {};
    }
    if (name == "dump") {
      return value.get(decision.dump) == simdjson::SUCCESS ? Result<>()
                                                           : bad_input("dump: must be true or false");
    }
    return name == "type" ? read_value(value, name, decision.type) : read_selector(name, value);
  }

  Result<> read_time(JsonValue& value, std::string_view path, DetectorTime& out) const {
    int64_t time = 0;
    PLUCK_TRY(read_value(value, path, time));
    if (__builtin_add_overflow(time, nanoseconds(origin_), &time)) {
      return bad_input("{}: overflows a 64-bit integer when the origin is added", path);
    }
    out = detector_time(time);
    return {};
  }

  Result<> read_selector(std::string_view name, JsonValue& value) {
    if (!selector_name_.empty()) {
      return bad_input("{}, {}: there must be exactly one selector", selector_name_, name);
    }
    selector_name_ = name;
    Selector& selector = line_.decision.selector;
    if (name == "modules") {
      return read_modules(value, selector);
    }
    if (name == "activity") {
      return read_activity(value, selector.emplace<ActiveModules>());
    }
    if (name == "random") {
      return read_count(value, random_fields, "random.count", selector.emplace<RandomModules>().count);
    }
    return read_count(value, sequential_fields, "sequential.count",
                      selector.emplace<SequentialModules>().count);
  }

  static Result<> read_count(JsonValue& value, const JsonFields<1>& fields, std::string_view path,
                             uint32_t& out) {
    return fields.read_object(
        value, [&](std::string_view, JsonValue& count) { return read_value(count, path, out); });
  }

  static Result<> read_modules(JsonValue& value, Selector& selector) {
    // A value may be read only once, and a string with a bad escape counts as read.
    if (value.raw_json_token().starts_with('"')) {
      std::string word;
      PLUCK_TRY(read_value(value, "modules", word));
      selector = AllModules{};
      return word == "all" ? Result<>() : bad_input(R"(modules: the only word that it takes is "all")");
    }
    ModuleList& modules = selector.emplace<ListedModules>().modules;
    return read_list(value, "modules", R"(a list of numbers or "all")", [&](JsonValue& module) {
      return read_value(module, "modules", modules.emplace_back().value);
    });
  }

  Result<> read_activity(JsonValue& value, ActiveModules& active) const {
    return activity_fields.read_object(value, [&](std::string_view name, JsonValue& field) {
      if (name == "neighbours") {
        return read_value(field, "activity.neighbours", active.neighbours);
      }
      return read_list(field, "activity.hits", "a list", [&](JsonValue& hit) -> Result<> {
        if (active.hits.size() == max_hits) {
          return bad_input("activity.hits: there are more than the limit of {}", max_hits);
        }
        return read_hit(hit, active.hits.emplace_back());
      });
    });
  }

  Result<> read_hit(JsonValue& value, Hit& hit) const {
    return hit_fields.read_object(value, [&](std::string_view name, JsonValue& field) {
      if (name == "link") {
        return read_value(field, "activity.hits.link", hit.link.value);
      }
      return name == "t" ? read_time(field, "activity.hits.t", hit.t)
                         : read_value(field, "activity.hits.charge", hit.charge);
    });
  }

  DecisionLine& line_;
  DetectorTime origin_;
  std::optional<DetectorTime> send_;
  std::string_view selector_name_;
};

/// What to say of a line that does not begin with a brace.
tl::unexpected<Error> not_an_object(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    return bad_input(
        "the line has zero bytes, as UTF-16 text and compressed files do; give plain UTF-8 text");
  }
  if (text.starts_with('[')) {
    return bad_input(
        "the line begins a JSON array; write one JSON object a line, with no brackets or commas between");
  }
  return bad_input("the line is not a JSON object; write each decision as one object on one line");
}

}  // namespace

struct DecisionParser::Json {
  simdjson::ondemand::parser parser;
  std::string padded;
  simdjson::ondemand::document document;

  Result<> read(std::string_view text, DecisionLine& line, DetectorTime origin, DetectorTime now) {
    if (!text.starts_with('{') || text.substr(1).starts_with('\0')) {
      return not_an_object(text);
    }
    padded.assign(text).append(simdjson::SIMDJSON_PADDING, ' ');
    simdjson::ondemand::object object;
    if (const simdjson::error_code error = open(object)) {
      return malformed_json(error);
    }
    LineReader reader(line, origin);
    if (Result<> read = reader.read(object); !read) {
      find_key(line);
      return read;
    }
    if (document.current_location().error() == simdjson::SUCCESS) {
      return bad_input(
          "the line goes on after its JSON object; write one object a line, and end lines with LF or CRLF");
    }
    return reader.schedule(now);
  }

  simdjson::error_code open(simdjson::ondemand::object& object) {
    const size_t length = padded.size() - simdjson::SIMDJSON_PADDING;
    const simdjson::error_code error = parser.iterate(padded.data(), length, padded.size()).get(document);
    return error != simdjson::SUCCESS ? error : document.get_object().get(object);
  }

  /// The refusal should name the key even if it comes after the bad field.
  void find_key(DecisionLine& line) {
    simdjson::ondemand::object object;
    std::string_view key;
    if (!line.has_key && open(object) == simdjson::SUCCESS &&
        object.find_field("key").get(key) == simdjson::SUCCESS) {
      line.decision.key = key;
      line.has_key = true;
    }
  }
};

DecisionParser::DecisionParser() : json_(std::make_unique<Json>()) {}
DecisionParser::~DecisionParser() = default;

std::optional<DecisionLine> DecisionParser::parse(std::string_view text, uint64_t number, DetectorTime origin,
                                                  DetectorTime now) {
  std::optional<DecisionLine> line(std::in_place);
  line->number = number;
  if (text.size() > max_line_bytes) {
    line->problem = fmt::format("the line is longer than the limit of {} bytes", max_line_bytes);
    return line;
  }
  if (constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF"; text.starts_with(byte_order_mark)) {
    text.remove_prefix(byte_order_mark.size());
  }
  const size_t start = text.find_first_not_of(" \t\r");
  if (start == std::string_view::npos) {
    line.reset();
  } else if (Result<> read = json_->read(text.substr(start), *line, origin, now); !read) {
    line->problem = std::move(read.error().message);
  }
  return line;
}

}  // namespace pluck
