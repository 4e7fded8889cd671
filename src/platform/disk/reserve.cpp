#include "disk/reserve.h"

#include <fcntl.h>

#include "base/descriptor.h"

namespace headroom::disk {

namespace {

std::uint64_t size_or_zero(const std::filesystem::path& file) {
    std::error_code error;
    const std::uint64_t size = file_size(file, error);
    return error ? 0 : size;
}

}  // namespace

Reserve::Reserve(const std::filesystem::path& folder, std::uint64_t bytes_max)
    : folder_(folder), bytes_max_(bytes_max) {
    refill();
}

void Reserve::refill() {
    if (bytes_max_ == 0) return;
    const std::lock_guard lock(mutex_);
    std::error_code error;
    const auto space = std::filesystem::space(folder_, error);
    const std::uint64_t wanted = std::min<std::uint64_t>(bytes_max_, space.capacity / 20);
    const std::uint64_t held = size_or_zero(folder_ / file_name);
    if (error || held >= wanted || space.available < 2 * (wanted - held)) return;
    const Descriptor file(
        open((folder_ / file_name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (file) fallocate(file.get(), 0, 0, static_cast<off_t>(wanted));
}

bool Reserve::release(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t held = size_or_zero(folder_ / file_name);
    if (held == 0) return false;
    std::error_code error;
    resize_file(folder_ / file_name, held - std::min(held, bytes), error);
    return !error;
}

}  // namespace headroom::disk
