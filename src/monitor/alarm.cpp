#include "monitor/alarm.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <numeric>

namespace pluck {

std::string_view name_of(Severity severity) {
  return severity == Severity::critical ? "critical" : "warning";
}

Symptoms set_of(std::initializer_list<Symptom> some) {
  Symptoms set;
  for (const Symptom symptom : some) {
    set.set(static_cast<size_t>(symptom));
  }
  return set;
}

Alarm& Alarm::advises(std::string action) {
  advice = std::move(action);
  return *this;
}

Alarm& Alarm::is(std::initializer_list<Symptom> some) {
  symptoms |= set_of(some);
  return *this;
}

Alarm& Alarm::explains(std::initializer_list<Symptom> some) {
  explained |= set_of(some);
  return *this;
}

bool Alarm::has(Symptom symptom) const {
  return (symptoms & set_of({symptom})).any();
}

bool Alarm::accounts_for(const Alarm& effect) const {
  return (explained & effect.symptoms).any() && (links.empty() || std::ranges::includes(links, effect.links));
}

std::vector<Alarm> one_for_each_cause(std::vector<Alarm> alarms) {
  std::ranges::stable_sort(alarms, {}, &Alarm::kind);
  std::vector<size_t> causes(alarms.size());
  std::iota(causes.begin(), causes.end(), 0);
  for (size_t effect = 0; effect < alarms.size(); ++effect) {
    for (size_t other = 0; other < alarms.size() && causes[effect] == effect; ++other) {
      if (const size_t cause = causes[other]; alarms[other].accounts_for(alarms[effect])) {
        std::ranges::replace(causes, effect, cause);
      }
    }
  }
  std::vector<Alarm> left;
  for (size_t cause = 0; cause < alarms.size(); ++cause) {
    if (causes[cause] != cause) {
      continue;
    }
    Alarm& alarm = left.emplace_back(std::move(alarms[cause]));
    for (size_t effect = 0; effect < alarms.size(); ++effect) {
      if (effect != cause && causes[effect] == cause) {
        alarm.severity = std::min(alarm.severity, alarms[effect].severity);
        alarm.related.push_back(std::move(alarms[effect]));
      }
    }
  }
  std::ranges::stable_sort(left, {}, &Alarm::severity);
  return left;
}

std::vector<const Alarm*> with_related(std::span<const Alarm> alarms) {
  std::vector<const Alarm*> all;
  for (const Alarm& alarm : alarms) {
    all.push_back(&alarm);
    for (const Alarm& related : alarm.related) {
      all.push_back(&related);
    }
  }
  return all;
}

Gist::Gist(const std::string& text) {
  absl::string_view last_word;
  for (const absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" ("), absl::SkipEmpty())) {
    const bool is_number = absl::ascii_isdigit(word.front());
    const bool is_link = is_number && (last_word == "link" || last_word == "links");
    if (is_link) {
      links.insert(std::strtol(std::string(word).c_str(), nullptr, 10));
    }
    if (is_number && !is_link) {
      figures.push_back(std::strtod(std::string(word).c_str(), nullptr));
    } else if (word != "and" && word != "more") {
      // A count may turn a noun into its plural.
      words.append(word.data(), word.size() - (word.back() == 's' ? 1 : 0)).push_back(' ');
    }
    last_word = is_number ? last_word : word;
  }
}

}  // namespace pluck
