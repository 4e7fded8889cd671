#include "adapter/journal_thread.h"

#include <sys/eventfd.h>

#include "runtime/clock.h"

namespace headroom::adapter {

JournalThread::JournalThread(std::unique_ptr<runtime::Loop> loop, const Settings& settings,
                             broker::RowJournal::Seat seat)
    : loop_(std::move(loop)),
      journal_(*loop_, settings, seat),
      news_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      thread_([this] {
          pthread_setname_np(pthread_self(), "hr-books");
          loop_->run(*this);
      }) {}

void JournalThread::append(Buffer changes) {
    loop_->post([this, changes = std::move(changes)] { journal_.append(runtime::now(), changes); });
}

void JournalThread::take_news() const {
    eventfd_t count = 0;
    eventfd_read(news_.get(), &count);
}

void JournalThread::on_message(Instant now, NodeId from, Frame frame) {
    journal_.on_message(now, from, frame);
}

Instant JournalThread::on_tick(Instant now) {
    journal_.on_tick(now);
    if (state_.load() != journal_.state() || saved_.load() != journal_.saved()) {
        saved_.store(journal_.saved());
        state_.store(journal_.state());
        eventfd_write(news_.get(), 1);
    }
    return now + 5ms;
}

}  // namespace headroom::adapter
