#include "runtime/turn_meter.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "base/prefetch.h"
#include "protocol/names.h"
#include "runtime/clock.h"

namespace headroom::runtime {
namespace {

constexpr std::string_view turns_extension = ".turns";

// They only divide a turn's time among its jobs, so their rate needn't be known.
std::uint64_t read_ticks() {
#ifdef __x86_64__
    return __builtin_ia32_rdtsc();
#else
    return nanos(now());
#endif
}

// Eight classes for each doubling, up to an hour.
constexpr std::size_t classes = 8 * 41;

std::size_t class_of(Duration length) {
    const auto ns = static_cast<std::uint64_t>(length.count());
    const int lost_bits = std::max(0, 60 - std::countl_zero(ns));
    return 8 * lost_bits + ((ns + (1ULL << lost_bits) - 1) >> lost_bits);
}

Duration longest_in(std::size_t each) {
    return Duration(each < 16 ? each : (8 + each % 8) << (each / 8 - 1));
}

}  // namespace

std::vector<TurnWindow> read_turn_windows(const std::filesystem::path& folder) {
    std::vector<TurnWindow> windows;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
        if (entry.path().extension() != turns_extension) continue;
        std::ifstream file(entry.path(), std::ios::binary);
        const Buffer bytes(std::istreambuf_iterator<char>(file), {});
        Bytes rest = bytes;
        for (TurnWindow window; wire::take(rest, window);) windows.push_back(window);
    }
    return windows;
}

TurnMeter::TurnMeter(const std::filesystem::path& folder, NodeId node, std::uint64_t writer)
    : window_{.node = node} {
    std::error_code ignored;
    std::filesystem::create_directories(folder, ignored);
    const auto path = folder / fmt::format("{:016x}{}", writer, turns_extension);
    file_ = Descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
}

// No address of a name is as low as a message's key.
template <class Name>
std::uint32_t TurnMeter::row_of(Reading::Kind kind, std::uintptr_t key, const Name& name) {
    key = key << 3 | raw(kind);
    std::uint16_t& first = chains_[key * 0x9e37'79b9'7f4a'7c15 >> 56];
    for (std::uint32_t place = first; place != 0; place = rows_[place].next) {
        if (rows_[place].key == key) return place;
    }
    blanks_.push_back({.kind = kind, .name = name()});
    rows_.push_back({.key = key, .next = std::exchange(first, rows_.size())});
    return first;
}

void TurnMeter::on_work(Instant time) {
    if (began_at_) return;
    began_at_ = time;
    prefetch_whole(chains_);
    prefetch_start(rows_, SIZE_MAX);
    began_ticks_ = charged_ticks_ = read_ticks();
    meter::sink = this;
    enter("other");
}

void TurnMeter::charge() {
    const std::uint64_t ticks = std::max(read_ticks(), charged_ticks_ + 1);
    if (jobs_.empty()) return;
    Row& row = rows_[jobs_.back()];
    if (row.ticks_in_turn == 0) charged_.push_back(jobs_.back());
    row.ticks_in_turn += ticks - std::exchange(charged_ticks_, ticks);
}

void TurnMeter::enter(const char* job) {
    charge();
    jobs_.push_back(
        row_of(Reading::Kind::job, std::bit_cast<std::uintptr_t>(job), [&] { return job; }));
    ++rows_[jobs_.back()].count;
}

void TurnMeter::enter(Frame received) {
    charge();
    jobs_.push_back(row_of(Reading::Kind::received, received.type,
                           [&] { return std::to_string(received.type); }));
    Row& row = rows_[jobs_.back()];
    ++row.count;
    row.bytes += received.body.size();
}

void TurnMeter::leave() {
    charge();
    jobs_.pop_back();
}

void TurnMeter::on_sent(Role to, Frame frame) {
    const std::uint32_t row = row_of(Reading::Kind::sent, raw(to) << 16 | frame.type, [&] {
        return fmt::format("{} to {}", frame.type, role_name(to));
    });
    ++rows_[row].count;
    rows_[row].bytes += frame.body.size();
}

void TurnMeter::count(const char* name, std::uint64_t amount) {
    const std::uint32_t row =
        row_of(Reading::Kind::count, std::bit_cast<std::uintptr_t>(name), [&] { return name; });
    rows_[row].count += amount;
}

void TurnMeter::wait(const char* name, Duration length) {
    const std::uint32_t place =
        row_of(Reading::Kind::wait, std::bit_cast<std::uintptr_t>(name), [&] { return name; });
    Row& row = rows_[place];
    length = std::clamp<Duration>(length, {}, 1h);
    ++row.count;
    row.time += length;
    row.longest = std::max(row.longest, length);
    if (!row.lengths) row.lengths = std::make_unique<std::uint32_t[]>(classes);
    ++row.lengths[class_of(length)];
}

void TurnMeter::end_turn(Instant time) {
    if (!began_at_) return;
    leave();
    meter::sink = nullptr;
    if (time >= window_.from + TurnWindow::length) write(time);
    const Duration length = time - *std::exchange(began_at_, std::nullopt);
    const auto ticks = static_cast<double>(charged_ticks_ - began_ticks_);
    for (const std::uint32_t place : charged_) {
        Row& row = rows_[place];
        const double part = static_cast<double>(std::exchange(row.ticks_in_turn, 0)) / ticks;
        const auto spent = std::chrono::round<Duration>(length * part);
        row.time += spent;
        row.longest = std::max(row.longest, spent);
    }
    charged_.clear();
    wait("turn", length);
}

void TurnMeter::write(Instant time) {
    const Duration cpu{read_clock_ns(CLOCK_THREAD_CPUTIME_ID)};
    window_.cpu = cpu - std::exchange(cpu_before_, cpu);
    window_.readings.clear();
    for (std::size_t place = 0; place < rows_.size(); ++place) {
        Row& row = rows_[place];
        if (row.count == 0 && row.time == Duration{}) continue;
        Reading& reading = window_.readings.emplace_back(blanks_[place]);
        reading.count = std::exchange(row.count, 0);
        reading.bytes = std::exchange(row.bytes, 0);
        reading.time = std::exchange(row.time, {});
        reading.longest = std::exchange(row.longest, {});
        for (std::size_t each = 0; row.lengths && each < classes; ++each) {
            if (const std::uint32_t count = std::exchange(row.lengths[each], 0))
                reading.lengths.emplace_back(longest_in(each), count);
        }
    }
    const Buffer bytes = wire::encode(window_);
    // Nothing could be read after a part of a window.
    if (file_ && ::write(file_.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) file_ = {};
    window_.from = time - time.time_since_epoch() % TurnWindow::length;
}

}  // namespace headroom::runtime
