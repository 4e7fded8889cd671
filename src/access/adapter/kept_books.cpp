#include "adapter/kept_books.h"

#include "adapter/quick_link.h"
#include "base/or_throw.h"
#include "config/files.h"
#include "config/founding.h"
#include "config/refusals.h"
#include "directory/locator.h"
#include "runtime/clock.h"

namespace headroom::adapter {
namespace {

// The rows that are not the broker's.
constexpr broker::TableId own_table = 0;
constexpr std::uint64_t origin_key = 0;   // The checksum of the file that the books came from.
constexpr std::uint64_t refusal_key = 1;  // Why they must not be used.

constexpr Duration refusal_patience = 2s;

// A replay's requests may have been sent, so they are only asked about.
class NoOutlet final : public broker::Outlet {
    void send(Request /*request*/, std::uint32_t /*expires*/) override {}
    void on_books_lost(std::uint32_t /*shard*/) override {}
};

std::unique_ptr<runtime::Loop> open_loop(const config::ClusterFile& file, NodeId self) {
    runtime::LoopOptions options = or_throw(config::loop_options(file, self));
    options.locator = directory::make_locator(file);
    return or_throw(runtime::Loop::open(std::move(options)));
}

}  // namespace

KeptBooks::KeptBooks(const config::ClusterFile& file, NodeId self, bool is_standby)
    : file_(file),
      self_(self),
      is_standby_(is_standby),
      founding_(or_throw(config::founding_reference(file))),
      journal_(open_loop(file, {is_standby ? Role::standby : Role::tool, self.index}),
               file.settings,
               {self.index, is_standby, file.standby_address(self.index).has_value()}) {
    if (!is_standby) check(claim_books(file, self, factory_for_files()));
}

DurableExchange::Factory KeptBooks::factory_for_files() const {
    return [this](Host& host, const Settings& settings) {
        static NoOutlet outlet;
        return broker::make_broker(host, settings, self_, founding_, outlet);
    };
}

// The note only serves `kill --cancel`, so no error of its own counts.
void KeptBooks::check(const Result<>& opened) const {
    if (opened) return;
    std::ignore = config::replace_file(config::unopened_file(file_, self_), opened.error(),
                                       config::Readers::owner);
    throw std::runtime_error(opened.error());
}

bool KeptBooks::is_held() const {
    const JournalThread::State state = journal_.state();
    if (state == JournalThread::State::damaged) {
        check(failure("the adapter's books on the keepers are damaged, or from a later release"));
    }
    if (state == JournalThread::State::lost) {
        throw Replaced("another process has taken the adapter's books, or may have");
    }
    return state == JournalThread::State::held;
}

void KeptBooks::open(Host& host) {
    gate_.emplace(host, file_.settings);
    broker_ = broker::make_broker(*gate_, file_.settings, self_, founding_, *gate_);
    const broker::Rows& rows = journal_.rows();
    const auto origin = wire::decode<std::uint64_t>(rows.row(own_table, origin_key));
    const auto refusal = wire::decode<std::string>(rows.row(own_table, refusal_key));
    const Result<OldBooks> old =
        is_standby_ ? OldBooks{.is_retired = true} : OldBooks::look_at(books_path(file_, self_));
    // The folder may only have been unmounted when these books were begun.
    if (!origin || (refusal && old && old->checksum != 0 && old->checksum != origin)) {
        check(old.map([](auto) {}));
        return begin(host, *old);
    }
    if (refusal) check(tl::unexpected(*refusal));
    check(broker_->take_over(runtime::now(), rows));
    retires_file_ = old && !old->is_retired && (old->checksum == 0 || old->checksum == origin);
}

void KeptBooks::begin(Host& host, const OldBooks& old) {
    const config::Path path = books_path(file_, self_);
    if (old.is_retired) {
        check(
            failure("{} says that the keepers have this adapter's books, but they have none; see "
                    "\"Lost books\" in docs/venues.md",
                    path.string()));
    }
    if (const config::Path note = config::refusal_file(file_, self_);
        or_throw(config::is_present(note))) {
        throw std::runtime_error(or_throw(config::read_file(note)));
    }
    if (old.checksum != 0) {
        check(DurableExchange::read(host, file_.settings, path, factory_for_files())
                  .and_then([&](const DurableExchange::Replayed& books) {
                      return broker_->restore(runtime::now(), books.saved);
                  }));
    }
    journal_.rows().erase_all(changes_);
    changes_.put(own_table, origin_key, old.checksum);
    retires_file_ = true;
}

void KeptBooks::on_first_save() {
    std::error_code ignored;
    std::filesystem::remove(config::unopened_file(file_, self_), ignored);
    if (!retires_file_) return;
    if (const auto retired = OldBooks::retire(books_path(file_, self_)); !retired) {
        gate_->log(Severity::warning, retired.error());
    }
}

void KeptBooks::write(Instant now) {
    if (const auto shard = gate_->lacks()) refuse(*shard);
    broker_->write_changes(now, changes_);
    journal_.append(changes_.take());
    gate_->on_written(now);
}

void KeptBooks::poll() {
    if (const auto shard = gate_->lacks()) refuse(*shard);
    if (is_held()) gate_->on_saved(journal_.saved());
}

// The venue's resends may by now have made the books look whole, so the refusal is kept.
void KeptBooks::refuse(std::uint32_t shard) {
    const std::string cause = fmt::format(
        "the adapter's books are new or out of date: shard {} has heard of orders or fills that "
        "they "
        "lack; after an upgrade, put its latest {} back; otherwise end its orders with `headroom "
        "venue cancel-orders` and see \"Lost books\" in docs/venues.md",
        shard, books_path(file_, self_).string());
    changes_.put(own_table, refusal_key, cause);
    journal_.append(changes_.take());
    const std::uint64_t batch = gate_->ask_for_batch();
    for (const Instant until = runtime::now() + refusal_patience;
         journal_.saved() < batch && runtime::now() < until;) {
        std::this_thread::sleep_for(1ms);
    }
    check(tl::unexpected(cause));
}

}  // namespace headroom::adapter
