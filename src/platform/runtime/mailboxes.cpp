#include "runtime/mailboxes.h"

#include <sys/stat.h>

namespace headroom::runtime {
namespace {

constexpr Duration offer_interval = 1s;
// A lender that has died or gone to sleep is given up for the socket after this.
constexpr Duration attention_span = 20ms;
constexpr int offers_per_call_max = 4;

}  // namespace

// If anything here fails there are no boxes, and everything goes by socket.
OwnMailboxes::OwnMailboxes(std::uint32_t ledgers)
    : memory_(make_shared_memory("headroom-mailboxes", ledgers * sizeof(Mailbox))),
      socket_(open_offers()),
      mapping_(memory_, ledgers * sizeof(Mailbox), PROT_READ | PROT_WRITE, MAP_POPULATE),
      boxes_(mapping_.as<Mailbox>(), mapping_ ? ledgers : 0),
      offered_at_(boxes_.size()) {
    std::uninitialized_default_construct(boxes_.begin(), boxes_.end());
    used_.reserve(boxes_.size());
}

bool OwnMailboxes::send(std::uint32_t ledger, const Datagram& datagram) {
    if (ledger >= boxes_.size() || boxes_[ledger].attended_until.load() < datagram.sent) {
        return false;
    }
    Mailbox* box = &boxes_[ledger];
    box->asks.push(datagram);
    if (std::ranges::count(used_, box) == 0) used_.push_back(box);
    return true;
}

bool OwnMailboxes::receive(Datagram& datagram) {
    return std::ranges::any_of(used_, [&](Mailbox* box) { return box->answers.pop(datagram); });
}

void OwnMailboxes::offer(std::uint32_t ledger, const sockaddr_in& address,
                         const Datagram& datagram) {
    if (ledger >= boxes_.size() || datagram.sent - offered_at_[ledger] < offer_interval) return;
    offered_at_[ledger] = datagram.sent;
    send_offer(socket_.get(), address, datagram.bytes(), memory_);
}

AttendedMailboxes::AttendedMailboxes(std::uint32_t ledger, const sockaddr_in& address)
    : ledger_(ledger), socket_(open_offers(address)) {}

void AttendedMailboxes::take_up(std::uint32_t gateway, const Descriptor& memory) {
    const std::size_t size = (ledger_ + 1) * sizeof(Mailbox);
    struct stat status {};
    if (fstat(memory.get(), &status) != 0 || std::cmp_less(status.st_size, size)) return;
    Mapping mapping(memory, size);
    if (!mapping) return;
    std::erase_if(attended_, [&](const Attended& each) { return each.gateway == gateway; });
    attended_.push_back({gateway, mapping.as<Mailbox>() + ledger_, std::move(mapping)});
}

void AttendedMailboxes::attend(Instant now,
                               const std::function<bool(const Datagram&)>& is_genuine) {
    for (int offers = 0; offers < offers_per_call_max; ++offers) {
        Datagram datagram;
        Descriptor memory;
        const ssize_t size = receive_with_descriptor(
            socket_.get(), {reinterpret_cast<std::uint8_t*>(&datagram), sizeof datagram}, memory);
        if (size < 0) break;
        if (size == std::ssize(datagram.bytes()) && is_genuine(datagram))
            take_up(datagram.from.index, memory);
    }
    for (const Attended& each : attended_) {
        if (each.box->attended_until.load() - now > attention_span / 2) continue;
        each.box->attended_until.store(now + attention_span);
    }
}

// Gateways take turns, so that a busy one holds up no other.
bool AttendedMailboxes::receive(Datagram& datagram) {
    for (std::size_t left = attended_.size(); left > 0; --left) {
        if (++next_ >= attended_.size()) next_ = 0;
        if (attended_[next_].box->asks.pop(datagram)) return true;
    }
    return false;
}

void AttendedMailboxes::answer(std::uint32_t gateway, const Datagram& datagram) {
    const auto found = std::ranges::find(attended_, gateway, &Attended::gateway);
    if (found != attended_.end()) found->box->answers.push(datagram);
}

}  // namespace headroom::runtime
