// Where gateways keep their rings if the cluster file doesn't say.
//
// A ring must outlast any process, and no reboot: after a power cut, a file on a disk has some of
// its pages and not others. /dev/shm is just that, but systemd-logind empties an ordinary user's
// part of it at logout. Such a user's rings go on the disk, in a folder named after this boot
// and this machine, as several may share a data folder.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace headroom::config {

struct ThisMachine {
    std::filesystem::path root = "/";
    uid_t user = 0;
};

// Once the folder exists it stays the answer, whatever becomes of the user's lingering.
std::filesystem::path default_rings_root(const std::filesystem::path& data_folder,
                                         const ThisMachine& machine);
void remove_rings_of_other_boots(const std::filesystem::path& data_folder,
                                 const ThisMachine& machine);

}  // namespace headroom::config
