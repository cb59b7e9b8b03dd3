// For measuring one change at a time with one build.
#pragma once

#include <cstdlib>

#define TRIAL(name, usual)                                                                                   \
  ([] {                                                                                                      \
    static const int value = std::getenv("TRIAL_" #name) ? std::atoi(std::getenv("TRIAL_" #name)) : (usual); \
    return value;                                                                                            \
  }())
