#pragma once
#include <cstdlib>
#include <cstring>
// Takes one change out, so that it can be measured by itself.
#define WITHOUT(name) ([] { static const bool is_out = std::getenv("WITHOUT") != nullptr && std::strstr(std::getenv("WITHOUT"), name) != nullptr; return is_out; }())
