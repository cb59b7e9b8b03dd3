#include "archive/folder_worker.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "format/codec.h"

namespace pluck {
namespace {

template <class T>
std::string bytes_of(const T& value) {
  return absl::BytesToHexString(std::string(encode(value, stored_version).text()));
}

/// A library starts whichever `pluck` is installed. If these bytes change, so must the command's number.
TEST(FolderWorker, ItsCommandNamesTheBytesThatItSpeaks) {
  EXPECT_STREQ(reading_worker_command, "reading-worker-1");
  EXPECT_EQ(last_of(FolderCall::Kind{}), static_cast<FolderCall::Kind>(6));
  EXPECT_EQ(bytes_of(FolderCall{FolderCall::Kind::read, "p", 7, {1, 2}}), "050170070102");
  EXPECT_EQ(bytes_of(FolderAnswer{"e", true, {3}, {"n"}}), "01016501010301016e");
}

}  // namespace
}  // namespace pluck
