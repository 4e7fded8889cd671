// Finds the fills that version 1 kept only in the journal, as they came before their import.
//
// Its checkpoints don't have them, so a replay can't hold them either. The leader reads the old
// entries once, and a new record stops their accounts. It books nothing: an import's positions, a
// correction, a statement or a repeat under a new id may have made up for any of them since.
#pragma once

#include "journal/reader.h"
#include "ledger/budgets.h"

namespace headroom::ledger {

class LeftOutSearch {
public:
    LeftOutSearch(Office& office, Budgets& budgets);

    bool on_message(Instant now, NodeId from, Frame frame) {
        return reader_ && reader_->on_message(now, from, frame);
    }
    void on_tick(Instant now);

private:
    void read(const records::Dropped& record);
    void read(const Command& command);
    void read(const auto& /*record*/) {}
    void note(const DropEvent& fill);
    void finish(Instant now);
    void give_up(std::string_view cause);

    Office& office_;
    Budgets& budgets_;
    std::unique_ptr<journal::Reader> reader_;  // Null unless a search is under way.
    std::size_t accounts_;  // These three are as of the entry that was read last.
    std::size_t instruments_;
    std::map<std::uint32_t, DropCursor> cursors_;
    std::set<AccountId> found_;
};

}  // namespace headroom::ledger
