// QuickFIX's acceptor, sending each order the three reports that a gateway would. It has every
// advantage: no check, no dictionary, no memory of ClOrdIDs, and a store that is never synced.
//
//     experiment_quickfix PORT STORE_FOLDER
#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/ThreadedSocketAcceptor.h>

#include <sstream>

namespace tag = FIX::FIELD;

class Acceptor : public FIX::NullApplication {
    void fromApp(const FIX::Message& order, const FIX::SessionID& session) noexcept override {
        FIX::Message report;
        report.getHeader().setField(tag::MsgType, "8");
        for (const int each :
             {tag::Account, tag::ClOrdID, tag::OrderQty, tag::Price, tag::Side, tag::Symbol}) {
            report.setField(each, order.getField(each));
        }
        report.setField(tag::OrderID, std::to_string(++ids_));
        report.setField(tag::AvgPx, "0");
        report.setField(tag::CumQty, "0");
        for (const char* status : {"A", "0", "4"}) {
            report.setField(tag::ExecID, std::to_string(++ids_));
            report.setField(tag::ExecType, status);
            report.setField(tag::OrdStatus, status);
            report.setField(tag::LeavesQty, *status == '4' ? "0" : "1");
            FIX::Session::sendToTarget(report, session);
        }
    }

    long ids_ = 0;
};

int main(int count, char** words) try {
    if (count != 3) throw std::runtime_error("usage: experiment_quickfix PORT STORE_FOLDER");
    std::stringstream text;
    text << "[DEFAULT]\nConnectionType=acceptor\nSocketNodelay=Y\nSocketReuseAddress="
            "Y\nUseDataDictionary=N\n"
         << "StartTime=00:00:00\nEndTime=00:00:00\nSocketAcceptPort=" << words[1]
         << "\n[SESSION]\nBeginString=FIX.4.4\nSenderCompID=HEADROOM0\nTargetCompID=default\n";
    Acceptor application;
    FIX::FileStoreFactory store(words[2]);
    FIX::ThreadedSocketAcceptor acceptor(application, store, FIX::SessionSettings(text));
    acceptor.start();
    return pause();
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
