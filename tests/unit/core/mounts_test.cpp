#include "core/mounts.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

/// Two partitioned disks, and a volume that spans both, as the kernel shows them.
class Mounts : public testing::Test {
 protected:
  Mounts() {
    add_partition("sda", "sda1", "8:1");
    add_partition("sda", "sda2", "8:2");
    add_partition("sdb", "sdb1", "8:17");
    add_partition("sdb", "sdb2", "8:18");
    add_device("loop0", "7:0");
    fs::create_directory(sys_ / "devices/loop0/loop");
    std::ofstream(sys_ / "devices/loop0/loop/backing_file") << "/data/disk.img\n";
    add_device("dm-0", "253:0");
    fs::create_directory(sys_ / "devices/dm-0/slaves");
    fs::create_symlink(sys_ / "devices/sda/sda2", sys_ / "devices/dm-0/slaves/sda2");
    fs::create_symlink(sys_ / "devices/sdb/sdb1", sys_ / "devices/dm-0/slaves/sdb1");
    std::ofstream(sys_ / "mountinfo") << R"(1 0 8:1 / / rw shared:1 - ext4 /dev/root rw
2 1 253:0 / /data rw - xfs /dev/mapper/volume rw
3 2 0:40 / /data/with\040space rw - btrfs /dev/sdb2 rw
4 1 0:41 / /tank/a rw - zfs tank/a rw
5 1 0:42 / /tank/b rw - zfs tank/b rw
6 1 0:43 / /remote rw - nfs4 hidden:/one rw
7 6 0:44 / /remote rw - nfs4 server:/two rw
8 1 8:17 / /late/hidden rw - ext4 /dev/sdb1 rw
9 1 8:2 / /late rw - ext4 /dev/sda2 rw
10 1 7:0 / /image rw - ext4 /dev/loop0 rw
11 1 0:45 / /share rw - cifs //server/three rw
12 1 0:46 / /ssh rw - fuse.sshfs me@server:a@b rw
13 1 0:47 / /six rw - nfs [fd00::1]:/one rw
)";
  }

  void add_device(const fs::path& path, const std::string& number) const {
    for (const fs::path& folder : {"devices" / path, fs::path("dev/block"), fs::path("class/block")}) {
      fs::create_directories(sys_ / folder);
    }
    fs::create_symlink(sys_ / "devices" / path, sys_ / "dev/block" / number);
    fs::create_symlink(sys_ / "devices" / path, sys_ / "class/block" / path.filename());
  }
  void add_partition(const fs::path& disk, const std::string& name, const std::string& number) const {
    add_device(disk / name, number);
    std::ofstream(sys_ / "devices" / disk / name / "partition") << 1;
  }
  MountTable table() const { return MountTable(sys_ / "mountinfo", sys_); }

  TemporaryFolder folder_;
  fs::path sys_ = folder_.path();
};

TEST_F(Mounts, LeadToTheDisksBeneathPartitionsVolumesAndPools) {
  EXPECT_THAT(table().disks_under("/database/x"), ElementsAre("sda"));
  EXPECT_THAT(table().disks_under("/data/x"), ElementsAre("sda", "sdb"));
  EXPECT_THAT(table().disks_under("/data/with space/x"), ElementsAre("sdb"));
  EXPECT_EQ(common_disk(table().disks_under("/tank/a"), table().disks_under("/tank/b/x")), "pool tank");
  EXPECT_THAT(table().disks_under("/remote/x"), ElementsAre("server server"));
}

TEST_F(Mounts, AllThatOneFileServerExportsIsOneDisk) {
  EXPECT_EQ(table().disks_under("/share/x"), table().disks_under("/remote"));
  EXPECT_EQ(table().disks_under("/ssh/x"), table().disks_under("/remote"));
  EXPECT_THAT(table().disks_under("/six"), ElementsAre("server [fd00::1]"));
}

TEST_F(Mounts, OneThatALaterOneHidesDoesNotCount) {
  EXPECT_THAT(table().disks_under("/late/hidden/x"), ElementsAre("sda"));
  EXPECT_FALSE(table().is_mounted("/late/hidden"));
}

TEST_F(Mounts, LeadToTheImageThatAFolderLiesIn) {
  EXPECT_THAT(table().with_images("/image/x"), ElementsAre("/image/x", "/data/disk.img"));
  EXPECT_THAT(table().with_images("/data/x"), ElementsAre("/data/x"));
}

TEST_F(Mounts, AFolderOfTheDiskAboveIsNoMount) {
  EXPECT_TRUE(table().is_mounted("/data"));
  EXPECT_FALSE(table().is_mounted("/mnt/disk0"));
  EXPECT_TRUE(table().is_mounted("/data/with space/subvolume"));
}

TEST_F(Mounts, AFolderThatIsYetToBeMadeHasTheMountPointOfItsPlace) {
  fs::create_symlink("/proc/self", sys_ / "link");
  EXPECT_EQ(mount_point_of(sys_ / "link/not/yet"), fs::path("/proc"));
}

}  // namespace
}  // namespace pluck
