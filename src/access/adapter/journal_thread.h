// A broker::RowJournal on a thread of its own, so that no order waits for its work.
#pragma once

#include <thread>

#include "base/descriptor.h"
#include "broker/row_journal.h"
#include "runtime/loop.h"

namespace headroom::adapter {

// Its calls are those of that class, and are for one other thread.
class JournalThread final : private Node {
public:
    using State = broker::RowJournal::State;

    JournalThread(std::unique_ptr<runtime::Loop> loop, const Settings& settings,
                  broker::RowJournal::Seat seat);
    ~JournalThread() override { loop_->stop(); }
    JournalThread(const JournalThread&) = delete;
    JournalThread& operator=(const JournalThread&) = delete;

    [[nodiscard]] State state() const { return state_.load(); }
    [[nodiscard]] const broker::Rows& rows() const { return journal_.rows(); }
    void append(Buffer changes);
    [[nodiscard]] std::uint64_t saved() const { return saved_.load(); }

    // It is readable from each change of state() or saved() until take_news().
    [[nodiscard]] int descriptor() const { return news_.get(); }
    void take_news() const;

private:
    void on_message(Instant now, NodeId from, Frame frame) override;
    Instant on_tick(Instant now) override;

    std::unique_ptr<runtime::Loop> loop_;
    broker::RowJournal journal_;
    Descriptor news_;
    std::atomic<State> state_ = State::following;
    std::atomic<std::uint64_t> saved_ = 0;
    std::jthread thread_;
};

}  // namespace headroom::adapter
