// Trades through jspurefix, which shares no code with QuickFIX and reads every message against the
// FIX 4.4 dictionary. It prints each reply's ClOrdID and ExecType.
//
//     HEADROOM_SECRET=... node trader.js PORT
'use strict';
require('reflect-metadata');
const { AsciiSession, EmptyLogFactory, SessionLauncher } = require('jspurefix');

class Trader extends AsciiSession {
  request(type, name, fields = {}) {
    this.send(type, {
      ClOrdID: name,
      Account: 'A001',
      Instrument: { Symbol: 'EMBR' },
      Side: '1',
      TransactTime: new Date(),
      OrderQtyData: { OrderQty: 1 },
      OrdType: '1',
      ...fields,
    });
  }

  onReady() {
    this.logons = (this.logons ?? 0) + 1;
    this.request(this.logons === 1 ? 'D' : 'H', 'a');
  }

  onApplicationMsg(type, view) {
    const reply = `${view.getString('ClOrdID')} ${view.getString('ExecType')}`;
    const faults = [...view.missing(), ...view.invalid()];
    console.log(faults.length === 0 ? reply : `${reply} has wrong tags ${faults}`);
    if (reply === 'a 0') this.request('G', 'b', { OrigClOrdID: 'a', OrderQtyData: { OrderQty: 2 } });
    if (reply === 'b 5') this.request('F', 'c', { OrigClOrdID: 'b' });
    // The test now kills the gateway, and the second logon asks for the order's status.
    if (reply === 'b I' || reply.endsWith(' 8')) process.exit(0);
  }

  onLogon() { return true; }
  onStopped() {}
  onDecoded() {}
  onEncoded() {}
}

class Launcher extends SessionLauncher {
  makeFactory() { return { makeSession: (config) => new Trader(config) }; }
}

const session = {
  application: {
    type: 'initiator',
    name: 'trader',
    protocol: 'ascii',
    dictionary: 'qf44',
    resilient: true,
    recoveryAttemptSeconds: 1,
    backoffFailConnectSeconds: 1,
    reconnectSeconds: 1,
    tcp: { host: '127.0.0.1', port: Number(process.argv[2]) },
  },
  BeginString: 'FIX.4.4',
  SenderCompId: 'default',
  TargetCompID: 'HEADROOM0',
  Username: 'default',
  Password: process.env.HEADROOM_SECRET,
  HeartBtInt: 30,
  ResetSeqNumFlag: false,
};
new Launcher(session, null, new EmptyLogFactory()).exec();
