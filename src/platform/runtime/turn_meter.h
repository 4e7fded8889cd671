// Adds up what a loop's turns did (see base/meter.h), and appends that to a file every 100 ms.
#pragma once

#include <array>
#include <filesystem>
#include <memory>

#include "base/descriptor.h"
#include "base/meter.h"
#include "protocol/node.h"

namespace headroom::runtime {

struct Reading {
    enum class Kind : std::uint32_t { job, received, sent, count, wait };

    Kind kind{};
    std::string name;  // A message's is its type, and then the role that it was sent to.
    std::uint64_t count = 0;
    std::uint64_t bytes = 0;
    Duration time{};
    Duration longest{};  // In one turn, or of the waits.
    // How many waits there were of each length, rounded up by at most an eighth.
    std::vector<std::pair<Duration, std::uint64_t>> lengths;
};

// The turns that ended in one `length` of the machine's clock. Only the run that wrote a file of
// these reads it.
struct TurnWindow {
    static constexpr Duration length = 100ms;

    NodeId node;
    Instant from;
    Duration cpu{};
    std::vector<Reading> readings;  // The wait named "turn" has the turns' own lengths.
};

// Of every node that has recorded in the history's folder.
std::vector<TurnWindow> read_turn_windows(const std::filesystem::path& folder);

class TurnMeter final : public meter::Sink {
public:
    // If its file can't be written, the figures are lost.
    TurnMeter(const std::filesystem::path& folder, NodeId node, std::uint64_t writer);

    // The first of these in a turn begins it.
    void on_work(Instant time);
    void end_turn(Instant time);
    // The message is a job, until leave().
    void enter(Frame received);
    void on_sent(Role to, Frame frame);

    void enter(const char* job) override;
    void leave() override;
    void count(const char* name, std::uint64_t amount) override;
    void wait(const char* name, Duration length) override;

private:
    // A turn touches some dozens of rows, all cold. So they lie together, and are fetched at once.
    struct Row {
        std::uintptr_t key = 0;
        std::uint64_t count = 0;
        std::uint64_t bytes = 0;
        std::uint64_t ticks_in_turn = 0;
        Duration time{};
        Duration longest{};
        std::unique_ptr<std::uint32_t[]> lengths;  // Of waits, by class.
        std::uint32_t next = 0;                    // In its chain.
    };

    template <class Name>
    std::uint32_t row_of(Reading::Kind kind, std::uintptr_t key, const Name& name);
    void charge();
    void write(Instant time);

    Descriptor file_;
    TurnWindow window_;
    Duration cpu_before_{};
    std::optional<Instant> began_at_;
    std::uint64_t began_ticks_ = 0;
    std::uint64_t charged_ticks_ = 0;
    std::array<std::uint16_t, 256> chains_{};  // The first row of each, by a hash of its key.
    std::vector<Row> rows_{1};                 // The first ends every chain.
    std::vector<Reading> blanks_{1};           // Their kinds and names.
    std::vector<std::uint32_t> jobs_;          // Those under way, the innermost last.
    std::vector<std::uint32_t> charged_;       // The rows with ticks in this turn.
};

}  // namespace headroom::runtime
