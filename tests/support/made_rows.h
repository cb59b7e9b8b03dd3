#pragma once

#include "trigger/model/rows.h"

namespace pluck {

/// A batch with a row on each list of modules, numbered from `first`.
inline Rows rows_on(const std::vector<ModuleList>& modules, TriggerId first = TriggerId{1}) {
  TriggerBatchMaker maker;
  for (const ModuleList& own : modules) {
    maker.add({.id = first + maker.size(), .modules = own});
  }
  return maker.finish({}, false);
}

inline Rows one_row(TriggerId id, SampleRange samples, const ModuleList& modules, TimeRange window = {}) {
  TriggerBatchMaker maker;
  maker.add({.id = id, .samples = samples, .modules = modules, .window = window});
  return maker.finish({}, false);
}

}  // namespace pluck
