#pragma once

#include "dump/dump_stores.h"
#include "dump/stretch_packer.h"

namespace pluck {

/// What all shares on one readout node use.
struct DumpTools {
  World& world;
  const Config& config;
  DumpSource& source;
  DumpStores& stores;
  StretchPacker& packer;
};

}  // namespace pluck
