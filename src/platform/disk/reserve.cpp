#include "disk/reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/descriptor.h"

namespace headroom::disk {

Reserve::Reserve(const std::filesystem::path& folder, std::uint64_t bytes_max)
    : folder_(folder), bytes_max_(bytes_max) {
    refill();
}

std::uint64_t Reserve::held() const {
    std::error_code error;
    const std::uint64_t size = file_size(folder_ / file_name, error);
    return error ? 0 : size;
}

void Reserve::grow_to(std::uint64_t bytes) {
    const auto path = folder_ / file_name;
    const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (file && fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0 && errno == EOPNOTSUPP)
        unlink(path.c_str());
}

// A disk that never had a reserve has none to ration.
void Reserve::note_room() {
    using enum journal::Room;
    std::error_code error;
    const std::uint64_t left = file_size(folder_ / file_name, error);
    room_ = error || left >= wanted_ ? ample
            : left >= wanted_ / 2    ? on_reserve
                                     : reserve_half_spent;
}

void Reserve::refill() {
    if (bytes_max_ == 0) return;
    const std::lock_guard lock(mutex_);
    std::error_code error;
    const auto space = std::filesystem::space(folder_, error);
    if (error) return;
    wanted_ = std::min<std::uint64_t>(bytes_max_, space.capacity / 20);
    if (held() < wanted_ && space.available + held() >= 2 * wanted_) grow_to(wanted_);
    note_room();
}

bool Reserve::release(std::uint64_t bytes, journal::Lane lane) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t kept = lane == journal::Lane::urgent ? 0 : wanted_ / 8;
    const std::uint64_t left = std::min(held(), wanted_);
    if (left <= kept) return false;
    std::error_code error;
    resize_file(folder_ / file_name,
                left - std::min(left - kept, std::max<std::uint64_t>(bytes, 1)), error);
    note_room();
    return !error;
}

// It stays short of its size, as only refill() can tell that the disk has room for orders.
void Reserve::take_back() {
    const std::lock_guard lock(mutex_);
    std::error_code error;
    const auto space = std::filesystem::space(folder_, error);
    if (error || space.available == 0) return;
    grow_to(std::min<std::uint64_t>(held() + space.available, wanted_ - 1));
    note_room();
}

}  // namespace headroom::disk
