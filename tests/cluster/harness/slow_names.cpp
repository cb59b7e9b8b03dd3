// Preloaded into a node, it answers for the names that end in ".test", from files in the folder $TEST_NAMES.
// The file NAME lists the addresses. While the file "slow" exists a look-up takes 5 s, and while "away"
// exists it fails.
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* wanted, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || !std::string(name).ends_with(".test")) {
    return real(name, service, wanted, found);
  }
  const std::filesystem::path folder = std::getenv("TEST_NAMES");
  if (exists(folder / "slow")) {
    sleep(5);
  }
  if (exists(folder / "away")) {
    return EAI_AGAIN;
  }
  std::ifstream addresses(folder / name);
  int outcome = EAI_NONAME;
  for (std::string address; addresses >> address;) {
    outcome = real(address.c_str(), service, wanted, found);
    found = &(*found)->ai_next;
  }
  return outcome;
}
