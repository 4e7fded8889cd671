#include "archive/recalls.h"

namespace headroom::archive {

namespace {
constexpr std::size_t searches_max = 256;
}

void Recalls::on_recall(Instant now, NodeId from, journal::Recall recall) {
    // Askers repeat themselves when the disk is slow, which must not make it slower.
    const bool repeated = std::any_of(searches_.begin(), searches_.end(), [&](const Search& other) {
        return other.recall.client == recall.client;
    });
    if (repeated || searches_.size() >= searches_max) return;
    const Index first = recall.first;
    Search search{from, std::move(recall), first};
    if (read_next(now, search)) searches_.push_back(std::move(search));
}

void Recalls::deny(NodeId from, journal::Recall recall) {
    const Index first = recall.first;
    answer({from, std::move(recall), first}, journal::index_max);
}

void Recalls::on_tick(Instant now) {
    for (auto search = searches_.begin(); search != searches_.end();) {
        bool goes_on = search->job || read_next(now, *search);
        while (goes_on && search->job && search->job->done()) {
            goes_on = search->reads_marks ? on_marks(now, *search) : on_entries(*search);
        }
        search = goes_on ? std::next(search) : searches_.erase(search);
    }
}

bool Recalls::read_next(Instant now, Search& search) {
    using State = Shelves::Found::State;
    const journal::Recall& recall = search.recall;
    const auto [state, next, resumes, block] =
        shelves_.find(now, recall.journal, search.next, recall.sieve);
    search.next = next;
    search.job.reset();
    if (state == State::gap) answer(search, resumes);
    if (state != State::block) return state == State::reading;
    search.block = block;
    search.reads_marks =
        !recall.sieve.empty() && !shelves_.catalog(recall.journal).is_newest(block);
    if (search.reads_marks) {
        search.job = shelves_.read(block.pack, block.offset, block.marks_size);
    } else {
        read_entries_of_block(search);
    }
    return true;
}

void Recalls::read_entries_of_block(Search& search) {
    const Block& block = search.block;
    search.reads_marks = false;
    search.job = shelves_.read(block.pack, block.entries_offset(), block.entries_size);
}

bool Recalls::on_marks(Instant now, Search& search) {
    const auto marks = read_marks(search.job->data, search.block);
    if (marks && !journal::overlap(*marks, search.recall.sieve)) {
        search.next = search.block.end();
        return read_next(now, search);
    }
    read_entries_of_block(search);
    return true;
}

bool Recalls::on_entries(Search& search) {
    const Block& block = search.block;
    auto entries = read_entries(search.job->data, block).value_or(std::vector<Buffer>{});
    if (!entries.empty()) {
        entries.erase(entries.begin(),
                      entries.begin() + static_cast<std::ptrdiff_t>(search.next - block.first));
    } else {
        shelves_.note_unreadable(search.recall.journal, block, *search.job);
    }
    // An answer would say that the entries are lost. Without one, the reader asks again.
    if (!search.job->worth_repeating()) answer(search, block.end(), std::move(entries));
    return false;
}

void Recalls::answer(const Search& search, Index resumes, std::vector<Buffer> entries) {
    const journal::Recall& recall = search.recall;
    host_.send(search.from,
               journal::Recalled{recall.client, recall.first, recall.dropped, search.next,
                                 search.block.epoch, resumes, std::move(entries)});
}

}  // namespace headroom::archive
