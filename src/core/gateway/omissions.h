// The denials that find no room to be recorded, while nothing can be saved. No memory holds them
// all, so of each connection's this keeps the first, the last, and how many lie between them.
//
// It allocates only when it is made.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <vector>

#include "headroom/labels.h"
#include "headroom/types.h"

namespace headroom::gateway {

template <class Denial>
class Omissions {
public:
    // Clients may reconnect without end too. Those beyond this many connections share one count.
    explicit Omissions(std::size_t open_connections_max)
        : connections_max_(16 * open_connections_max) {
        runs_.reserve(connections_max_ + 1);
        connections_.reserve(connections_max_);
    }

    [[nodiscard]] bool empty() const { return runs_.empty(); }

    void add(Connection connection, Denial denial) {
        const std::size_t place =
            std::ranges::find(connections_, connection) - connections_.begin();
        if (place < runs_.size()) {
            runs_[place].last = std::move(denial);
            ++runs_[place].after_first;
            return;
        }
        if (place < connections_max_) connections_.push_back(connection);
        runs_.push_back({.first = std::move(denial)});
    }

    // Hands one connection's to `record(denial, note)`. False once that is, for lack of room.
    bool hand_over_one(auto&& record) {
        Run& run = runs_.back();
        run.has_given_first = run.has_given_first || record(run.first, std::string_view());
        if (!run.has_given_first) return false;
        const bool is_shared = runs_.size() > connections_.size();
        std::array<char, Labels::bytes_max> note{};
        char* end = note.data();
        if (run.after_first > 1) {
            end = fmt::format_to_n(end, note.size(), "{} earlier denials of {} have no row",
                                   run.after_first - 1,
                                   is_shared ? "any connection" : "this connection")
                      .out;
        }
        if (run.after_first != 0 && !record(run.last, std::string_view(note.data(), end))) {
            return false;
        }
        if (!is_shared) connections_.pop_back();
        runs_.pop_back();
        return true;
    }

private:
    struct Run {
        Denial first;
        Denial last;
        std::uint64_t after_first = 0;
        bool has_given_first = false;
    };

    std::vector<Run> runs_;
    std::vector<Connection> connections_;  // Those of the runs, but for a last one that is shared.
    const std::size_t connections_max_;
};

}  // namespace headroom::gateway
