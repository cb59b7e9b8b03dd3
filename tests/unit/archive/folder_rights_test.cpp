#include "archive/folder_rights.h"

#include <gtest/gtest.h>
#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "archive/draft_files.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Of a new folder, and of a new file in that.
std::pair<int, int> modes_in(int archive_mode, mode_t mask, std::initializer_list<const char*> acls = {}) {
  const TemporaryFolder archive;
  fs::permissions(archive.path(), static_cast<fs::perms>(archive_mode));
  // Its version, and then entries. One more user may write, and the group may only read.
  const std::array<uint16_t, 22> acl{2, 0, ACL_USER_OBJ, 7, 0, 0, ACL_USER,  7, 61002, 0, ACL_GROUP_OBJ, 5,
                                     0, 0, ACL_MASK,     7, 0, 0, ACL_OTHER, 0, 0,     0};
  for (const char* name : acls) {
    EXPECT_EQ(setxattr(archive.path().c_str(), name, acl.data(), sizeof acl, 0), 0);
  }
  const mode_t usual = umask(mask);
  EXPECT_TRUE(make_folder(archive.path() / "run"));
  EXPECT_TRUE(write_text(archive.path() / "run/file", "text", DraftFiles::Existing::stays));
  umask(usual);
  const auto mode_of = [&](const char* name) {
    return static_cast<int>(fs::status(archive.path() / name).permissions());
  };
  return {mode_of("run"), mode_of("run/file")};
}

TEST(FolderRights, NoUmaskLetsMoreUsersWrite) {
  EXPECT_EQ(modes_in(0755, 0), std::pair(0755, 0644));
  EXPECT_EQ(modes_in(0777, 0), std::pair(0755, 0644));
  EXPECT_EQ(modes_in(0755, 077), std::pair(0700, 0600));
}

TEST(FolderRights, NoUmaskLocksOutTheGroupThatSharesTheArchive) {
  EXPECT_EQ(modes_in(0775, 022), std::pair(0775, 0664));
  EXPECT_EQ(modes_in(0775, 077), std::pair(0770, 0660));
}

TEST(FolderRights, AnAclIsNeitherWidenedNorNarrowed) {
  EXPECT_EQ(modes_in(0750, 022, {"system.posix_acl_access"}), std::pair(0755, 0644));
  EXPECT_EQ(modes_in(0750, 022, {"system.posix_acl_access", "system.posix_acl_default"}),
            std::pair(0770, 0660));
}

}  // namespace
}  // namespace pluck
