#include "config/ring_place.h"

#include <gtest/gtest.h>

#include "config/files.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::config {
namespace {

using support::must;

class RingPlace : public testing::Test {
protected:
    RingPlace() {
        write("proc/sys/kernel/random/boot_id", "first\n");
        must(create_folder(machine.root / "run/systemd/system"));
    }
    void write(const std::string& name, std::string_view text) const {
        must(replace_file(machine.root / name, text, Readers::owner));
    }
    [[nodiscard]] std::filesystem::path place() const { return default_rings_root(data, machine); }
    [[nodiscard]] bool is_in_memory() const {
        return place().parent_path() == machine.root / "dev/shm";
    }
    void linger() const { write("var/lib/systemd/linger/nobody", ""); }

    support::TemporaryFolder folder;
    std::filesystem::path data = folder / "data";
    ThisMachine machine{folder / "machine", 65534};
};

TEST_F(RingPlace, TheRingsAreNotWhereALogoutRemovesThem) {
    EXPECT_EQ(place(), data / "rings-of-boot-first");
    must(create_folder(place()));
    linger();
    EXPECT_FALSE(is_in_memory()) << "rings that are in use must stay where they are";
}

TEST_F(RingPlace, TheyAreInMemoryForWhoeverKeepsIt) {
    linger();
    EXPECT_TRUE(is_in_memory());
    remove_all(machine.root / "var");
    machine.user = 999;
    EXPECT_TRUE(is_in_memory());
    machine.user = 1000;
    EXPECT_FALSE(is_in_memory());
    remove_all(machine.root / "run");
    EXPECT_TRUE(is_in_memory());

    must(create_folder(place()));
    must(create_folder(machine.root / "run/systemd/system"));
    EXPECT_TRUE(is_in_memory()) << "an earlier release's may hold unsaved approvals";
}

TEST_F(RingPlace, ThoseOnADiskDoNotOutliveAReboot) {
    const std::filesystem::path before = place();
    must(replace_file(before / "gateway-0/ring", "half written", Readers::owner));
    remove_rings_of_other_boots(data, machine);
    EXPECT_TRUE(exists(before));
    write("proc/sys/kernel/random/boot_id", "second\n");
    EXPECT_NE(place(), before);
    remove_rings_of_other_boots(data, machine);
    EXPECT_FALSE(exists(before));
}

TEST_F(RingPlace, AMachineLeavesThoseOfAnotherThatSharesItsDataFolder) {
    write("etc/machine-id", "one\n");
    const std::filesystem::path theirs = place();
    must(create_folder(theirs));
    write("proc/sys/kernel/random/boot_id", "second\n");
    write("etc/machine-id", "two\n");
    remove_rings_of_other_boots(data, machine);
    EXPECT_TRUE(exists(theirs));
    write("etc/machine-id", "one\n");
    remove_rings_of_other_boots(data, machine);
    EXPECT_FALSE(exists(theirs));
}

}  // namespace
}  // namespace headroom::config
