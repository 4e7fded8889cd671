#include "config/ring_place.h"

#include <pwd.h>
#include <sodium.h>

#include <array>
#include <cstring>
#include <vector>

#include "config/files.h"

namespace headroom::config {
namespace {

namespace fs = std::filesystem;

constexpr uid_t system_user_max = 999;
constexpr std::string_view on_disk_prefix = "rings-of-boot-";
constexpr std::string_view machine_mark = "-on-";

bool is_there(const fs::path& path) { return is_present(path).value_or(false); }

bool lingers(const ThisMachine& machine) {
    passwd entry{};
    passwd* found = nullptr;
    std::array<char, 1 << 14> text{};
    getpwuid_r(machine.user, &entry, text.data(), text.size(), &found);
    return found != nullptr && is_there(machine.root / "var/lib/systemd/linger" / entry.pw_name);
}

bool loses_memory_at_logout(const ThisMachine& machine) {
    return machine.user > system_user_max && is_there(machine.root / "run/systemd/system") &&
           !lingers(machine);
}

std::string first_line_of(const fs::path& file) {
    const std::string text = read_file(file).value_or("");
    return text.substr(0, text.find('\n'));
}

std::string machine_in(const fs::path& folder) {
    const std::string name = folder.filename();
    return name.substr(std::min(name.find(machine_mark), name.size()));
}

// Empty if the machine doesn't say which boot this is.
fs::path on_disk(const fs::path& data_folder, const ThisMachine& machine) {
    const std::string boot = first_line_of(machine.root / "proc/sys/kernel/random/boot_id");
    if (boot.empty()) return {};
    const std::string id = first_line_of(machine.root / "etc/machine-id");
    return data_folder /
           fmt::format("{}{}{}{}", on_disk_prefix, boot, id.empty() ? "" : machine_mark, id);
}

fs::path in_memory(const fs::path& data_folder, const ThisMachine& machine) {
    const std::string name = fs::weakly_canonical(data_folder);
    std::array<std::uint8_t, crypto_hash_sha256_BYTES> digest{};
    crypto_hash_sha256(digest.data(), reinterpret_cast<const std::uint8_t*>(name.data()),
                       name.size());
    std::uint64_t hash = 0;
    std::memcpy(&hash, digest.data(), sizeof hash);
    return machine.root / fmt::format("dev/shm/headroom-{}-{:016x}", machine.user, hash);
}

}  // namespace

fs::path default_rings_root(const fs::path& data_folder, const ThisMachine& machine) {
    fs::path disk = on_disk(data_folder, machine);
    if (is_there(disk)) return disk;
    fs::path memory = in_memory(data_folder, machine);
    return disk.empty() || is_there(memory) || !loses_memory_at_logout(machine) ? memory : disk;
}

void remove_rings_of_other_boots(const fs::path& data_folder, const ThisMachine& machine) {
    const fs::path present = on_disk(data_folder, machine);
    if (present.empty()) return;
    std::vector<fs::path> others;
    std::error_code error;
    for (fs::directory_iterator at(data_folder, error), end; !error && at != end;
         at.increment(error)) {
        const fs::path name = at->path().filename();
        if (name.string().starts_with(on_disk_prefix) && name != present.filename() &&
            machine_in(name) == machine_in(present)) {
            others.push_back(at->path());
        }
    }
    for (const fs::path& folder : others) remove_all(folder, error);
}

}  // namespace headroom::config
