#include "journal/runs.h"

namespace headroom::journal {

Run Run::from(Index index) const {
    const auto skipped = static_cast<std::uint32_t>(index - first.index);
    return {{first.epoch, index}, count - skipped, log, segment, slot + skipped};
}

std::vector<Run>::const_iterator Runs::first_ending_after(Stamp stamp) const {
    if (runs_.empty() || runs_.back().end() <= stamp) return runs_.end();
    return std::partition_point(runs_.begin(), runs_.end(),
                                [&](const Run& run) { return run.end() <= stamp; });
}

void Runs::add(const Run& run) {
    erase(run.first, run.count);
    const auto next = first_ending_after(run.first);
    if (next != runs_.begin()) {
        Run& previous = runs_[next - runs_.begin() - 1];
        if (previous.end() == run.first && previous.log == run.log &&
            previous.segment == run.segment && previous.slot + previous.count == run.slot) {
            previous.count += run.count;
            return;
        }
    }
    runs_.insert(next, run);
}

void Runs::erase(Stamp first, Index count) {
    const Stamp end{first.epoch, first.index + count};
    const auto begin = first_ending_after(first);
    const auto stop =
        std::find_if(begin, runs_.cend(), [&](const Run& run) { return run.first >= end; });
    if (begin == stop || count == 0) return;
    Run head = *begin;
    const Run tail = *std::prev(stop);
    auto at = runs_.erase(begin, stop);
    if (tail.end() > end) at = runs_.insert(at, tail.from(end.index));
    if (head.first < first) {
        head.count = static_cast<std::uint32_t>(first.index - head.first.index);
        runs_.insert(at, head);
    }
}

void Runs::erase_up_to(Index last) {
    std::erase_if(runs_, [&](const Run& run) { return run.end().index <= last + 1; });
    for (Run& run : runs_) {
        if (run.first.index <= last) run = run.from(last + 1);
    }
}

std::optional<Run> Runs::find(Stamp stamp) const {
    const auto at = first_ending_after(stamp);
    if (at == runs_.end() || at->first > stamp) return std::nullopt;
    return at->from(stamp.index);
}

Index Runs::next_held(Stamp missing) const {
    const auto at = first_ending_after(missing);
    return at != runs_.end() && at->first.epoch == missing.epoch ? at->first.index : index_max;
}

}  // namespace headroom::journal
