// As KeepVia and KeptVia, for the orders of dumps.
#pragma once

#include "format/dump_messages.h"

namespace pluck {

struct DumpOrdersVia {
  static constexpr MessageKind kind = 172;
  uint32_t readout = 0;
  DumpOrders orders;
};

struct DumpReportsVia {
  static constexpr MessageKind kind = 173;
  uint32_t readout = 0;
  DumpReports reports;
};

}  // namespace pluck
